gridse_add_module(reader UNITY gridse_records)
