package crowd

import (
	"testing"

	"github.com/pumalo/pumalo/internal/testenv"
)

func TestMain(m *testing.M) { testenv.RunInBackground(m) }
