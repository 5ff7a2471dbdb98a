package overlay

import "math/rand/v2"

func mapSlice[From, To any](values []From, convert func(From) To) []To {
	results := make([]To, len(values))
	for index, value := range values {
		results[index] = convert(value)
	}
	return results
}

func decodeSlice[From, To any](values []From, decode func(From) (To, error)) ([]To, error) {
	results := make([]To, len(values))
	for index, value := range values {
		var err error
		if results[index], err = decode(value); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// selectIndexes returns the elements of values at indexes.
func selectIndexes[Value any](values []Value, indexes []int) []Value {
	return mapSlice(indexes, func(index int) Value { return values[index] })
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

// selectRandom shuffles values in place and returns at most limit of them.
func selectRandom[Value any](values []Value, limit int) []Value {
	rand.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values[:min(limit, len(values))]
}
