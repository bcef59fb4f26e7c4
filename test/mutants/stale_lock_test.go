package mutants

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/result/report"
	"lakemoor.example/crashcut/test/mutants/overlay"
	"lakemoor.example/crashcut/test/testutil"
)

// staleLockFormat is a file of the library in which Save waits while the directory of its step exists, as it does after a crash.
const staleLockFormat = `package checkpoint

import (
	"errors"
	"io/fs"
	"time"

	"lakemoor.example/crashcut/sdk/disk"
)

func (s *saver) waitForOtherJob() error {
	for start := time.Now(); ; {
		entry, err := s.session.GetClient().LookupPath(s.step.getDirectory(s.options.Directory))
		if errors.Is(err, fs.ErrNotExist) || err == nil && entry.Kind == disk.Absent {
			return nil
		}
		_ = start // Not every statement uses it.
		%s
	}
}
`

// buildWaitingTarget returns the path of a build that runs statement after each attempt of staleLockFormat.
func buildWaitingTarget(t *testing.T, statement string) string {
	t.Helper()
	return buildChangedTarget(t,
		overlay.Edit{File: "checkpoint/wait.go", IsNewFile: true, New: fmt.Sprintf(staleLockFormat, statement)},
		overlay.Edit{
			File: saveFile, Function: "prepareStep", Old: `if err := removeInterruptedSave(`,
			New: `if err := s.waitForOtherJob(); err != nil { return err }; if err := removeInterruptedSave(`,
		},
	)
}

func TestSaveThatWaitsOnTheRealClockHasAVerdict(t *testing.T) {
	testutil.SkipLongTest(t)
	t.Parallel()
	for name, build := range map[string]struct {
		statement string
		// text is in the title of a finding. If it is empty, the job must pass.
		text string
	}{
		"sleep":                 {`if err != nil { return err }; time.Sleep(time.Second)`, "save failed after a restart"},
		"retry-after-any-error": {`<-time.After(time.Second)`, "panic"},
		"lock-expires":          {`if time.Since(start) > time.Hour { return err }; time.Sleep(time.Second)`, ""},
		"goroutine-remains":     {`if time.Since(start) > time.Hour { go func() { select {} }(); return err }; time.Sleep(time.Second)`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			targetPath := buildWaitingTarget(t, build.statement)
			arguments := []string{"--require-complete", "--skip-fix-tests", "--target", targetPath, writeWorkload(t, sharedStepScript)}
			if build.text == "" {
				runCheck(t, exitPassed, arguments...)
				return
			}
			findings := runCheck(t, exitFailed, arguments...)[0].Findings
			if !slices.ContainsFunc(findings, func(found report.Finding) bool { return strings.Contains(found.Title, build.text) }) {
				t.Errorf("the findings are %+v, expected a title with %q", findings, build.text)
			}
		})
	}
}
