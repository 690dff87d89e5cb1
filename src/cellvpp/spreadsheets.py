"""Keeps users' text from being evaluated when a CSV file is opened in a spreadsheet."""


def escape_formula(text: str) -> str:
    return f"'{text}" if text.lstrip().startswith(("=", "+", "-", "@")) else text
