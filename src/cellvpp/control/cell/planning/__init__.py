"""What homes ask for and what their cells aim for."""
