package trace_test

import (
	"fmt"
	"runtime"
	"testing"

	"lakemoor.example/crashcut/internal/model/trace"
	"lakemoor.example/crashcut/internal/model/trace/tracetest"
	"lakemoor.example/crashcut/sdk/pattern"
	"lakemoor.example/crashcut/test/testutil"
)

func TestOpenTraceHoldsAFractionOfItsPatterns(t *testing.T) {
	const byteCount = 32 << 20
	events := []trace.Event{{Op: trace.Create, Path: "/f"}, {Op: trace.Write, Path: "/f", Data: pattern.Generate("f", byteCount)}}
	content := testutil.RequireValue(trace.Encode(tracetest.NewSingleServer(trace.DefaultModel, nil, events)))(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	testutil.RequireValue(trace.Decode(content))(t)
	runtime.ReadMemStats(&after)
	var violation error
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > byteCount/2 {
		violation = fmt.Errorf("decoding has allocated %d bytes for a pattern of %d", allocated, byteCount)
	}
	testutil.ExpectKnownBug(t, "each unit holds all written data", violation)
}
