"""Estimates of what a run costs its phones and servers, from a short run on this machine."""
