"""The handlers of the HTTP API. Each module lists its routes in `ENDPOINTS`."""
