"""A member of `splittune store`: a replica of the objects, which repairs itself from its peers."""
