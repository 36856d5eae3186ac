"""Frame chains that residual frames are decoded against, and their storage."""
