package lifecycle

import (
	"testing"
	"testing/synctest"
	"time"
)

// runInVirtualTime calls function with a clock of package time that starts at the real time, and advances only when function and
// all its goroutines wait. function must not panic. Package synctest is the runtime's only interface to such a clock.
func runInVirtualTime(function func()) {
	start, hasReturned := time.Now().Round(0), false
	defer func() {
		if hasReturned {
			_ = recover() // synctest panics if function leaves a blocked goroutine, which production permits.
		}
	}()
	synctest.Test(new(testing.T), func(*testing.T) {
		time.Sleep(time.Until(start))
		function()
		hasReturned = true
	})
}
