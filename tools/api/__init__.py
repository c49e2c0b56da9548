"""Generates the OpenAPI document, the Python types, the defaults of clustermapctl and the command reference."""
