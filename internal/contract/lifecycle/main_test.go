package lifecycle

import (
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestMain(m *testing.M) { testutil.RunWithBallast(m) }
