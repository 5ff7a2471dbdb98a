package bench

import (
	"math"
	"math/rand/v2"
)

// DrawZipf returns an index below count, with a probability close to proportional to 1/(index+1).
// It inverts the continuous distribution, because rand.Zipf needs an exponent above 1.
func DrawZipf(random *rand.Rand, count int) int {
	return min(count-1, int(0.5*math.Pow(float64(2*count+1), random.Float64())-0.5))
}
