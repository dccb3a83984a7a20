"""Offline checks of a record. They use no cluster and no code of gridse."""
