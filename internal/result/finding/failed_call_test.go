package finding

import (
	"testing"

	"lakemoor.example/crashcut/sdk/trace"
)

func TestOrdinaryErrorIsNotDueToTheFault(t *testing.T) {
	for _, test := range []struct {
		name      string
		earlier   trace.Call
		faultCall int32
		expected  bool
	}{
		{"mkdir", trace.Call{}, 1, true},
		{"mkdir", trace.Call{}, trace.None, false},
		{"mkdir", trace.Call{Name: "read"}, 0, false},
		{"fsync", trace.Call{Name: "write", FileID: 7}, 0, true},
		{"fsync", trace.Call{Name: "unlink", FileID: 8}, trace.None, true},
		{"fsync", trace.Call{Name: "unlink", FileID: 7}, trace.None, false},
		{"write", trace.Call{Name: "rename", ReplacedID: 7}, trace.None, false},
	} {
		failed := trace.Call{Name: trace.FailedPrefix + test.name, FileID: 7, End: 1}
		recorded := &trace.Trace{Calls: []trace.Call{test.earlier, failed}, Events: []trace.Event{{Call: test.faultCall}}}
		if actual := isFailedByFault(recorded, 0, &recorded.Calls[1]); actual != test.expected {
			t.Errorf("isFailedByFault is %t for %+v", actual, test)
		}
	}
}
