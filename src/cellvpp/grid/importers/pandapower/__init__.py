"""The importer of pandapower's JSON files."""
