package script

import (
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

func TestOnlyLabelsThatRunComposesMayBeMarkedInRace(t *testing.T) {
	for _, statement := range []string{
		`io.mark("%d %s" % (rank, "won" if has_won else "lost"))`,
		`io.mark("{} {}".format(rank % 2, ["lost", "won"][int(has_won)]))`,
		`role = ROLES[int(has_won)]; io.mark(str(rank) + " " + role)`,
		`prefix = "%d w" % rank; prefix = prefix + ""; io.mark(prefix + "io"[rank] + "n")`,
	} {
		source := "ROLES = ('lost', 'won')\ndef run(io, rank):\n    has_won = io.exists('/lock')\n    " + statement
		loaded := testutil.RequireValue(Load(t.Context(), trace.Workload{Main: "a.star", Files: map[string][]byte{"a.star": []byte(source)}}))(t)
		for label, expected := range map[string]bool{"1 won": true, "1 wno": false, "1won": false, "1 wonn": false, "won 1": false} {
			if loaded.MayMarkInRace(label) != expected {
				t.Errorf("after %s, MayMarkInRace(%q) is not %t", statement, label, expected)
			}
		}
	}
}
