find_package(OpenSSL REQUIRED GLOBAL)
gridse_add_module(common OpenSSL::Crypto zstd)
