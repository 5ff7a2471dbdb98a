package replication

func mapSlice[T, U any](items []T, convert func(T) U) []U {
	converted := make([]U, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

func filterSlice[T any](items []T, shouldKeep func(T) bool) []T {
	var kept []T
	for _, item := range items {
		if shouldKeep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}
