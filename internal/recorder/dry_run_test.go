package recorder

import (
	"errors"
	"testing"

	"lakemoor.example/crashcut/sdk/disk"
	"lakemoor.example/crashcut/sdk/wire"
)

func TestDryRunEndsOnlyAnExecutionThatFailsMuchLater(t *testing.T) {
	servers := []Server{{Name: "server", Model: "unordered", SectorSize: 512}}
	startServers := func() ([]Endpoint, error) {
		return StartInProcess(servers, func(int, disk.Disk) (wire.Handler, error) {
			return func(request []byte) ([]byte, error) { return request, nil }, nil
		})
	}
	const longCount = dryRunFactor*dryRunTaskCount + 1
	errLimit := errors.New("limit")
	for _, test := range []struct {
		requestCount, expectedCount int
		result                      error
	}{{longCount, dryRunTaskCount, errLimit}, {longCount, longCount, nil}, {dryRunTaskCount + 9, dryRunTaskCount + 9, errLimit}} {
		endpoints, err := startServers()
		if err != nil {
			t.Fatal(err)
		}
		endpoints[0].inProcess = nil
		completedCount := 0
		_, err = RecordExecutions(t.Context(), endpoints, startServers, Job{RankCount: 1, Run: func(rank Rank) error {
			for range test.requestCount {
				if _, err := rank.Exchange([]wire.Request{{Message: []byte("poll")}}); err != nil {
					return err
				}
				if !IsFurtherExecution(rank) {
					completedCount++
				}
			}
			return test.result
		}}, 1)
		if !errors.Is(err, test.result) || completedCount != test.expectedCount {
			t.Errorf("%+v: error %v after %d requests", test, err, completedCount)
		}
	}
}
