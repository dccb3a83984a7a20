"""The clients that load a cluster and record what they send and receive."""
