"""The acceptance of the desk: a trader's afternoon on a live cluster, with SunSpec batteries."""
