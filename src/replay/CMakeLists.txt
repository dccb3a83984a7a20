gridse_add_module(replay UNITY gridse_api gridse_client gridse_ingest gridse_net gridse_synthetic)
target_link_libraries(gridse_replay PRIVATE Boost::url)
