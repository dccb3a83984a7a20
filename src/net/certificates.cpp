#include "net/certificates.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <optional>
#include <stdexcept>
#include <utility>
#include <vector>

#include "common/digest.h"
#include "net/address.h"

namespace gridse::net {
namespace {

constexpr int kBackdatingDays = 30;  // A machine whose clock is behind must still accept a new certificate.
constexpr int kAuthorityValidityDays = 3653;
constexpr int kSerialNumberBits = 127;
constexpr std::size_t kMaxCommonNameLength = 64;

template <typename Object>
using Owner = std::unique_ptr<Object, void (*)(Object*)>;
using Extensions = std::vector<std::pair<int, std::string>>;

void check_success(bool is_success) {
  if (!is_success) {
    throw std::runtime_error(
        fmt::format("cannot create a certificate: {}", ERR_error_string(ERR_get_error(), nullptr)));
  }
}

template <typename Object>
Owner<Object> take_ownership(Object* object, void (*free_object)(Object*)) {
  check_success(object != nullptr);
  return {object, free_object};
}

Owner<BIO> open_input(const std::string& pem) {
  return take_ownership(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free_all);
}

template <typename Object>
Owner<Object> read_pem(const std::string& pem, auto read_object, void (*free_object)(Object*)) {
  return take_ownership(read_object(open_input(pem).get(), nullptr, nullptr, nullptr), free_object);
}

std::string write_pem(auto write_object, auto... arguments) {
  const auto output = take_ownership(BIO_new(BIO_s_mem()), BIO_free_all);
  check_success(write_object(output.get(), arguments...));
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

Owner<EVP_PKEY> generate_key() { return take_ownership(EVP_EC_gen("P-256"), EVP_PKEY_free); }

void set_validity(X509* certificate, std::optional<int> validity_days) {
  if (validity_days) {
    check_success(X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatingDays, 0, nullptr));
    check_success(X509_time_adj_ex(X509_getm_notAfter(certificate), *validity_days, 0, nullptr));
  } else {
    check_success(ASN1_TIME_set(X509_getm_notBefore(certificate), 0));
    check_success(ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z"));  // RFC 5280
  }
}

// The certificate is self-signed if `issuer` and `issuer_key` are null, and never expires without `validity_days`.
Credentials create_credentials(const std::string& name, const Owner<EVP_PKEY>& key, const Extensions& extensions,
                               std::optional<int> validity_days, X509* issuer, EVP_PKEY* issuer_key) {
  const auto owner = take_ownership(X509_new(), X509_free);
  const auto serial_number = take_ownership(BN_new(), BN_free);
  X509* certificate = owner.get();
  if (issuer == nullptr) {
    issuer = certificate;
    issuer_key = key.get();
  }
  const std::string common_name = name.substr(0, kMaxCommonNameLength);
  check_success(X509_set_version(certificate, X509_VERSION_3));
  check_success(BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY));
  check_success(BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)));
  set_validity(certificate, validity_days);
  check_success(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                           reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0));
  check_success(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)));
  check_success(X509_set_pubkey(certificate, key.get()));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const auto extension =
        take_ownership(X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()), X509_EXTENSION_free);
    check_success(X509_add_ext(certificate, extension.get(), -1));
  }
  // The default digest of a P-256 key is SHA-256, and Ed25519 takes none.
  check_success(X509_sign(certificate, issuer_key, /*md=*/nullptr) > 0);
  return {.certificate_pem = write_pem(PEM_write_bio_X509, certificate),
          .private_key_pem = write_pem(PEM_write_bio_PrivateKey, key.get(), nullptr, nullptr, 0, nullptr, nullptr)};
}

Credentials create_authority(const std::string& common_name, const Owner<EVP_PKEY>& key,
                             std::optional<int> validity_days) {
  const Extensions extensions = {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                 {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                 {NID_subject_key_identifier, "hash"}};
  return create_credentials(common_name, key, extensions, validity_days, nullptr, nullptr);
}

Credentials create_host_credentials(const Credentials& authority, const std::string& host,
                                    std::optional<int> validity_days) {
  check_host(host);  // A comma would add a second name to the certificate.
  const Extensions extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                 {NID_key_usage, "critical,digitalSignature"},
                                 {NID_ext_key_usage, "serverAuth,clientAuth"},
                                 {NID_authority_key_identifier, "keyid"},
                                 {NID_subject_alt_name, (is_ip_address(host) ? "IP:" : "DNS:") + get_tls_name(host)}};
  return create_credentials(host, generate_key(), extensions, validity_days,
                            read_pem(authority.certificate_pem, PEM_read_bio_X509, X509_free).get(),
                            read_pem(authority.private_key_pem, PEM_read_bio_PrivateKey, EVP_PKEY_free).get());
}

}  // namespace

Credentials create_certificate_authority(const std::string& common_name) {
  return create_authority(common_name, generate_key(), kAuthorityValidityDays);
}

Credentials issue_certificate(const Credentials& authority, const std::string& host, int validity_days) {
  return create_host_credentials(authority, host, validity_days);
}

// Any 32 bytes are an Ed25519 key.
DerivedCredentials derive_credentials(const std::string& secret, const std::string& host) {
  const std::string name = "gridse derived authority";
  const Digest seed = compute_digest(name + '\0' + secret);
  const auto key =
      take_ownership(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr,
                                                  reinterpret_cast<const unsigned char*>(seed.data()), seed.size()),
                     EVP_PKEY_free);
  const Credentials authority = create_authority(name, key, std::nullopt);
  return {authority.certificate_pem, create_host_credentials(authority, host, std::nullopt)};
}

std::chrono::sys_seconds find_earliest_expiry(const std::string& pem) {
  const auto input = open_input(pem);
  auto earliest = std::chrono::sys_seconds::max();
  while (const Owner<X509> certificate{PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr), X509_free}) {
    std::tm expiry{};
    check_success(ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry));
    earliest = std::min(earliest, std::chrono::sys_seconds(std::chrono::seconds(timegm(&expiry))));
  }
  ERR_clear_error();  // OpenSSL reports the end of the input as an error.
  return earliest;
}

}  // namespace gridse::net
