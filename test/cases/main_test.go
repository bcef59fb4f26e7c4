package cases

import (
	"os"
	"testing"
)

// TestMain makes the cases' builds static, as `make build` does.
func TestMain(m *testing.M) {
	if err := os.Setenv("CGO_ENABLED", "0"); err != nil {
		panic(err)
	}
	m.Run()
}
