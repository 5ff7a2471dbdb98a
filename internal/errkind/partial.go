package errkind

// MarkPartial prefixes the failure of an operation that has already changed something with description. It replaces the
// kinds that state that nothing was changed.
func MarkPartial(err error, description string) error {
	kind := Of(err)
	if kind == Unavailable || kind == Overloaded {
		kind = Internal
	}
	return kind.Errorf("%s: %w", description, err)
}
