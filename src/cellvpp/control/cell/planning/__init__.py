"""What homes ask for and what their cells aim for. Safety depends on none of it."""
