"""Tests that run a cluster of real processes."""
