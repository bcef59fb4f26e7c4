//go:build amd64

package readset

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
)

func TestHolesAreADependencyOnlyOfCheckersThatUseThem(t *testing.T) {
	const pageCount = 3
	setup := []trace.Event{{Op: trace.Create, Path: "/f"}, {Op: trace.Truncate, Path: "/f", Offset: pageCount * trace.PageSize}}
	events := []trace.Event{{Op: trace.Write, Path: "/f", Data: bytes.Repeat([]byte("x"), pageCount*trace.PageSize)}}
	for command, expected := range map[string]struct{ verdictCount, runCount int }{
		"stat -c %s f": {1, 1},
		"stat -c %b f": {pageCount + 1, 1<<pageCount + 1},
		"du -s .":      {pageCount + 1, 1<<pageCount + 1},
		`/usr/bin/python3 -S -c 'import os; print(os.lseek(os.open("f", 0), 0, os.SEEK_HOLE))'`: {pageCount + 1, 1<<pageCount + 1},
	} {
		if _, err := exec.LookPath(strings.Fields(command)[0]); err != nil {
			continue
		}
		g := buildGraph(t, trace.DefaultModel, formatDigestChecker(command), setup, events)
		search := runSearch(t, g, 0)
		if verdictCount := compareWithEveryImage(t, g, search); verdictCount != expected.verdictCount || len(search.Runs) != expected.runCount {
			t.Errorf("%s: %d verdicts after %d runs, expected %+v", command, verdictCount, len(search.Runs), expected)
		}
	}
}

func TestCheckerThatAcceptsBothExtremeBlockCountsSeesTheRealOnes(t *testing.T) {
	const pageCount = 3
	setup := []trace.Event{{Op: trace.Create, Path: "/f"}, {Op: trace.Truncate, Path: "/f", Offset: pageCount * trace.PageSize}}
	events := []trace.Event{{Op: trace.Write, Path: "/f", Data: bytes.Repeat([]byte("x"), pageCount*trace.PageSize)}}
	g := buildGraph(t, trace.DefaultModel, formatDigestChecker(`echo $(($(stat -c %b f) % 24 > 0))`), setup, events)
	if verdictCount := compareWithEveryImage(t, g, runSearch(t, g, 0)); verdictCount != 2 {
		t.Errorf("%d verdicts, expected 2", verdictCount)
	}
}
