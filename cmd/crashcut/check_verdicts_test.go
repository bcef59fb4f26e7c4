package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// A script is named NAME.STATUS.star. The expected statuses are model-labelled.
func TestBothEnginesGiveTheStatusOfSequentialEvaluation(t *testing.T) {
	testutil.SkipLongTest(t)
	for _, path := range testutil.RequireValue(filepath.Glob("testdata/check_verdicts/*.star"))(t) {
		fields := strings.Split(filepath.Base(path), ".")
		t.Run(fields[0], func(t *testing.T) {
			if testing.Short() && fields[0] == "expect_guards_loop" {
				t.Skip("the loop runs up to the limit on interpreter steps")
			}
			w := newWorkspace(t)
			w.writeFile("job.star", string(testutil.RequireValue(os.ReadFile(path))(t)))
			for _, engine := range []string{"classes", "explicit"} {
				w.runCommand(testutil.RequireValue(strconv.Atoi(fields[1]))(t), "check", "job.star", "--skip-fix-tests", "--engine", engine)
			}
		})
	}
}
