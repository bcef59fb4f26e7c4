package invocation

import (
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestProbeEndsAtItsTimeout(t *testing.T) {
	defer func(original time.Duration) { probeTimeout = original }(probeTimeout)
	probeTimeout = 10 * time.Millisecond
	digest, _, err := RunProbe(exec.CommandContext(t.Context(), "sleep", "60"), "trace")
	if digest != "" || err == nil || !strings.Contains(err.Error(), "within 10ms") {
		t.Errorf("the digest is %q and the error %v, expected a timeout", digest, err)
	}
}
