"""Converts OpenDSS, CIM100 and pandapower models into gridse network files (docs/import.md)."""
