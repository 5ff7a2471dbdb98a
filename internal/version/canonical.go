package version

// IsCanonical reports whether c is what one sequential write of its bytes gives, so that IsContentEqual needs no block of it.
func (c Content) IsCanonical() bool { return !c.hasPatches() }
