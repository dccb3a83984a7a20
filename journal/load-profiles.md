# Load profiles from meter data
