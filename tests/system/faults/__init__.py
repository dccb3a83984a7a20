"""Fault runs on real processes, judged by the promise checker."""
