// Package sliceutil has the slice functions that the standard library lacks.
package sliceutil

import "math/rand/v2"

// Map returns the result of convert for each of items.
func Map[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

// Filter returns a new slice of the items for which shouldKeep returns true.
func Filter[Item any](items []Item, shouldKeep func(Item) bool) []Item {
	var kept []Item
	for _, item := range items {
		if shouldKeep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

// Sample returns a new slice of up to count random items.
func Sample[Item any](items []Item, count int) []Item {
	return Map(rand.Perm(len(items))[:min(count, len(items))], func(index int) Item { return items[index] })
}
