"""Checks of gridse that share no code with it."""
