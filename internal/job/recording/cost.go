package recording

import (
	"lakemoor.example/crashcut/internal/model/trace"
)

// The cost of a job is in events. It only orders jobs; see journal/night-speed.md for the weights.
const (
	pageCost = 2
	// decodedEventLimit is the length from which a trace starts early in any case, so that decoding it would
	// only delay it. Such a trace is assumed to write a page per event.
	decodedEventLimit = 8192
)

// EstimateCost returns the relative work of a job with the trace at path, whose header is given.
func EstimateCost(path string, header trace.Header) int64 {
	cost := int64(header.EventCount)
	if cost >= decodedEventLimit {
		return cost * (1 + pageCost)
	}
	decoded, err := trace.ReadFileWithoutData(path)
	if err != nil {
		return cost // The job's first unit reports the error.
	}
	return measureCost(decoded)
}

func measureCost(decoded *trace.Trace) int64 {
	var byteCount int64
	for index := range decoded.Events {
		byteCount += int64(len(decoded.Events[index].Data))
	}
	return int64(len(decoded.Events)) + EstimateDataCost(byteCount)
}

// EstimateDataCost returns the part of the cost of an execution that is due to its written bytes.
func EstimateDataCost(byteCount int64) int64 { return pageCost * byteCount / trace.PageSize }
