# Aggregates
