package coalesce

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestItemsThatArriveDuringABatchShareTheNextOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var sizes []int
		queue := NewQueue(4, func(items []int) (results []int, err error) {
			time.Sleep(maximumDelay / 2)
			for _, item := range items {
				results = append(results, -item)
			}
			mutex.Lock()
			defer mutex.Unlock()
			sizes = append(sizes, len(items))
			return results, nil
		})
		var callers sync.WaitGroup
		for item := range 11 {
			callers.Go(func() {
				if result, err := queue.ProcessItem(t.Context(), item); result != -item || err != nil {
					t.Errorf("item %d has the result %d and the error %v", item, result, err)
				}
			})
			synctest.Wait()
		}
		callers.Wait()
		if slices.Sort(sizes); !slices.Equal(sizes, []int{1, 2, 4, 4}) {
			t.Errorf("batch sizes are %v, expected 1, 2, 4 and 4", sizes)
		}
	})
}

func TestBlockedBatchDelaysOnlyItsOwnItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		defer close(release)
		queue := NewQueue(4, func(items []string) ([]string, error) {
			if items[0] == "blocked" {
				<-release
			}
			return items, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := queue.ProcessItem(ctx, "blocked"); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the blocked item has the error %v, expected the end of its context", err)
		}
		if result, err := queue.ProcessItem(t.Context(), "next"); result != "next" || err != nil {
			t.Errorf("the next item has the result %q and the error %v", result, err)
		}
	})
}

func TestFailedOrShortBatchIsAnError(t *testing.T) {
	for _, failure := range []error{errors.New("failure"), nil} {
		_, err := NewQueue(4, func([]int) ([]int, error) { return nil, failure }).ProcessItem(t.Context(), 1)
		if err == nil || failure != nil && !errors.Is(err, failure) {
			t.Errorf("a batch without results and with the error %v gave the error %v", failure, err)
		}
	}
}
