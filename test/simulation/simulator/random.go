package main

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

func drawElement[Value any](values []Value) Value { return values[rand.N(len(values))] }

// drawSubset returns up to count of values, in random order.
func drawSubset[Value any](values []Value, count int) []Value {
	shuffled := slices.Clone(values)
	rand.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled[:min(count, len(shuffled))]
}

// drawDuration is uniform in the logarithm, so that every order of magnitude is equally likely.
func drawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), rand.Float64()))
}

func drawBoolean(probability float64) bool { return rand.Float64() < probability }
