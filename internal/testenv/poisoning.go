package testenv

import (
	"os"

	"github.com/pumalo/pumalo/internal/blockbuffer"
)

// A test, and every node that it starts, overwrites each pooled buffer at its release. A later use then gives wrong bytes.
func init() {
	blockbuffer.EnablePoisoning()
	if err := os.Setenv(blockbuffer.PoisonVariable, "1"); err != nil {
		panic(err)
	}
}
