package record

import "testing"

func TestCallHashCanIgnoreNumbers(t *testing.T) {
	newTrace := func(data string) *Trace {
		return &Trace{Processes: []string{"rank0"}, Calls: []Call{{Name: "write", Path: "/status", Data: []byte(data)}}}
	}
	for data, expected := range map[string]bool{"step 1002": true, "done 1001": false} {
		if actual := hashCalls(newTrace(data), true) == hashCalls(newTrace("step 1001"), true); actual != expected {
			t.Errorf("%q has the hash of another step: %v, expected %v", data, actual, expected)
		}
	}
}
