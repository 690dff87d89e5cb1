"""Judges dispatch from outside, by reports, frames and true power alone."""
