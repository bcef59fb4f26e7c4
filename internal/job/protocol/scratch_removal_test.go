package protocol

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

func TestRemovalOfOneImageFileVoidsAReplay(t *testing.T) {
	_, err := ReplayInScratch(t.TempDir(), func(directory string) (ReplayResult, error) {
		path := filepath.Join(directory, "object")
		return ReplayResult{}, errors.Join(os.WriteFile(path, nil, 0o600), exec.CommandContext(t.Context(), "rm", path).Run())
	})
	var violation error
	if err == nil {
		violation = errors.New("the result of the replay counts")
	}
	testutil.ExpectKnownBug(t, "a removal of scratch files that spares the marker ends a job with a failed audit", violation)
}
