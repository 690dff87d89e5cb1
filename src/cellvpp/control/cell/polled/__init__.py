"""A cell head's polled homes, whose readings and leases are minutes old."""
