package trace

import (
	"bytes"
	"unsafe"
)

// SliceFinder finds the writes of one server in the data of the calls that have caused them.
type SliceFinder struct {
	// offset is that of the last result in call, and stride its distance from the one before.
	call           int32
	offset, stride int
}

// FindInCall returns an offset of payload in the data of a call. A striped write is split at page boundaries of the
// file, so only those offsets and 0 are candidates, unless payload shares the memory of the call.
func (f *SliceFinder) FindInCall(t *Trace, callIndex int32, payload []byte) (offset int, isFound bool) {
	const minimumLength = 32
	if callIndex == None || len(payload) < minimumLength || len(payload) > len(t.Calls[callIndex].Data) {
		return 0, false
	}
	call := &t.Calls[callIndex]
	lastOffset := len(call.Data) - len(payload)
	if distance := uintptr(unsafe.Pointer(&payload[0])) - uintptr(unsafe.Pointer(&call.Data[0])); distance <= uintptr(lastOffset) {
		return int(distance), true
	}
	if f.call != callIndex {
		*f = SliceFinder{call: callIndex}
	}
	offset = f.offset + f.stride
	if isFound = offset <= lastOffset && bytes.HasPrefix(call.Data[offset:], payload); !isFound {
		offset, isFound = searchPages(call, payload, f.offset, lastOffset)
	}
	if !isFound {
		offset, isFound = searchPages(call, payload, 0, min(f.offset-1, lastOffset))
	}
	if isFound {
		f.offset, f.stride = offset, max(offset-f.offset, 0)
	}
	return offset, isFound
}

// searchPages tries first and the page boundaries up to last. It gives up on data whose pages have long equal prefixes.
func searchPages(call *Call, payload []byte, first, last int) (offset int, isFound bool) {
	const comparedLengthFactor = 64
	remainingLength := comparedLengthFactor * len(payload)
	for offset = first; offset <= last && remainingLength > 0; offset += PageSize - int((call.Offset+int64(offset))&(PageSize-1)) {
		if call.Data[offset] != payload[0] {
			continue
		}
		length := getCommonPrefixLength(call.Data[offset:], payload)
		if length == len(payload) {
			return offset, true
		}
		remainingLength -= length
	}
	return 0, false
}
