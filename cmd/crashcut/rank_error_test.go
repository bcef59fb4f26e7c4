package main

import (
	"strings"
	"testing"

	"lakemoor.example/crashcut/test/testutil"
)

// delayedRanksScript makes ranks 1 and 2 late in the first execution, so that only further ones have their errors.
const delayedRanksScript = `ranks = 3
def setup(io):
    io.close(io.create("/old"))
def require(io, path):
    if not io.exists(path):
        fail("missing")
def run(io, rank):
    for index in range(8 * rank):
        io.mkdir("/own.%d.%d" % (rank, index))
`

func TestAcceptedRankErrorCoversNoOther(t *testing.T) {
	testutil.SkipLongTest(t)
	const changes = `    if rank == 0:
        io.mkdir("/a")
        io.mkdir("/b")
`
	for name, statements := range map[string]string{
		"equal messages": changes + `    elif rank == 1 and not io.exists("/a"):
        fail("missing")
    elif rank == 2 and not io.exists("/b"):
        fail("missing")
`,
		"one helper": changes + `    elif rank == 1:
        require(io, "/a")
    else:
        require(io, "/b")
`,
		"one racing call": `    if rank == 1:
        io.rename("/old", "/new")
    elif rank == 0:
        io.open("/old")
    else:
        io.open("/new")
`,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			w.writeFile("a.star", delayedRanksScript+statements)
			findings := w.parseReports(w.runCommand(1, "check", "a.star", "--json", "--skip-fix-tests").stdout, 1)[0].Findings
			if len(findings) != 2 {
				t.Fatalf("%d findings, expected one for the error of each of 2 ranks", len(findings))
			}
			if name != "one racing call" { // No ordering is known to prevent a call of fail.
				w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--witness-directory", "witnesses")
				w.requireText(w.runCommand(2, "accept", "witnesses/a."+findings[0].ID+".witness").stderr, "no ordering assumption")
				return
			}
			const entrySuffix = " 2999-01-01 The job is submitted again.\n"
			w.writeFile("risks.txt", findings[0].Assumptions[0]+entrySuffix)
			w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt")
			w.writeFile("risks.txt", findings[0].Assumptions[0]+entrySuffix+findings[1].Assumptions[0]+entrySuffix)
			w.writeFile("moved.star", "# A comment.\n"+delayedRanksScript+strings.ReplaceAll(statements, "\n", "\n\n"))
			w.runCommand(0, "check", "moved.star", "--skip-fix-tests", "--accepted-risks", "risks.txt", "--seed", "7")
		})
	}
}

func TestAcceptedRaceCoversNoFurtherError(t *testing.T) {
	testutil.SkipLongTest(t)
	const source = delayedRanksScript + `    if rank == 0:
        io.mkdir("/a")
    elif rank == 1:
        io.create("/a/log")
`
	w := newWorkspace(t)
	w.writeFile("a.star", source)
	found := w.parseReports(w.runCommand(1, "check", "a.star", "--json", "--skip-fix-tests").stdout, 1)[0].Findings[0]
	w.writeFile("risks.txt", found.Assumptions[0]+" 2999-01-01 The log is optional.\n")
	w.runCommand(0, "check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt")
	w.writeFile("a.star", source+"    else:\n        io.create('/a/state')\n")
	w.runCommand(1, "check", "a.star", "--skip-fix-tests", "--accepted-risks", "risks.txt")
}

func TestDataInTheMessageOfARankErrorChangesNoID(t *testing.T) {
	const source = delayedRanksScript + `    if rank < 2:
        io.write(io.open("/old"), rank, "ab"[rank])
    elif io.read_file("/old") != b"ab":
        fail("unexpected content /%s" % io.read_file("/old"))
`
	w := newWorkspace(t)
	w.writeFile("a.star", source)
	findings := w.parseReports(w.runCommand(1, "check", "a.star", "--json", "--skip-fix-tests").stdout, 1)[0].Findings
	if len(findings) != 1 {
		t.Errorf("the findings are %+v, expected one", findings)
	}
}
