"""Entry point for `python -m cellvpp`."""

from cellvpp.cli.main import main

if __name__ == "__main__":
    main()
