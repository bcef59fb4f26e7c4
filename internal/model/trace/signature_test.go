package trace

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/sdk/trace"
)

// drawMessages returns a trace in which each of three processes makes two disk calls, between random messages.
func drawMessages(random *rand.Rand) *Trace {
	t := &Trace{Processes: []string{"a", "b", "c"}}
	for callCounts, messageCount := [3]int64{}, int32(0); callCounts != [3]int64{2, 2, 2}; {
		if process := random.Int32N(3); random.IntN(3) == 0 {
			receive := trace.Event{Op: trace.Receive, Process: (process + 1 + random.Int32N(2)) % 3, Message: messageCount}
			t.Events = append(t.Events, trace.Event{Op: trace.Send, Process: process, Message: messageCount}, receive)
			messageCount++
		} else if callCounts[process] < 2 {
			t.Events = append(t.Events, trace.Event{Op: trace.Truncate, Process: process, Offset: callCounts[process]})
			callCounts[process]++
		}
	}
	return t
}

func TestSignaturesAreEqualExactlyIfTheDiskCallsHaveOneOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	orders, signatures := map[xxh3.Uint128]string{}, map[string]xxh3.Uint128{}
	const traceCount = 2000
	for range traceCount {
		indexed, err := trace.IndexTrace(drawMessages(random))
		if err != nil {
			t.Fatal(err)
		}
		var precedes [3][2][3][2]bool
		for a, first := range indexed.Events {
			for b, second := range indexed.Events {
				if first.Op.IsDiskCall() && second.Op.IsDiskCall() {
					precedes[first.Process][first.Offset][second.Process][second.Offset] = indexed.Order.HappensBefore(int32(a), int32(b))
				}
			}
		}
		order, signature := fmt.Sprint(precedes), ComputeSignature(indexed)
		if known, isKnown := signatures[order]; isKnown && known != signature || !isKnown && orders[signature] != "" {
			t.Fatalf("the order %s and the signature %x do not determine each other", order, signature)
		}
		orders[signature], signatures[order] = order, signature
	}
	if len(orders) < 100 || len(orders) > traceCount/2 {
		t.Errorf("%d traces have %d orders, expected many equal and many distinct ones", traceCount, len(orders))
	}
}
