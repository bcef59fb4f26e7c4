package coordinator

import (
	"fmt"
	"testing"
)

func TestUnappliedSubmissionsCountTowardTheLimits(t *testing.T) {
	const submissionBytes = 100_000
	for _, c := range []struct{ developerCount, expectedCount int }{{1, 7}, {100, 45}} {
		s := &Server{config: Config{LedgerBytes: 6_000_000}, machine: newMachine(nil, nil)}
		for range 2 { // The first round abandons its submissions, which frees their bytes.
			var releases []func()
			for index := range 100 {
				if release, err := s.reserveBytes(fmt.Sprint(index%c.developerCount), submissionBytes, submissionBytes, 75); err == nil {
					releases = append(releases, release)
				}
			}
			if len(releases) != c.expectedCount {
				t.Errorf("%d submissions of %d developers were admitted, expected %d", len(releases), c.developerCount, c.expectedCount)
			}
			for _, release := range releases {
				release()
			}
		}
	}
}
