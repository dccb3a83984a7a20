"""Phasor units, MQTT publishers and outstations that send the scenarios in place of the HTTP writer and operator."""
