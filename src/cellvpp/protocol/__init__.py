"""What crosses a process boundary: frames, messages, log entries, requests and views."""
