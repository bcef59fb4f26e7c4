package payload

import "slices"

// Extent is a payload at an offset of a file.
type Extent struct {
	Offset  int
	Payload Payload
}

// Overlay returns the bytes from start up to end of a file of zeros to which each of extents has been written in order.
func Overlay(start, end int, extents []Extent) Payload {
	clampOffset := func(offset int) int { return min(max(offset, start), end) }
	bounds := []int{start, end}
	for _, extent := range extents {
		bounds = append(bounds, clampOffset(extent.Offset), clampOffset(extent.Offset+extent.Payload.length))
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	// parts[i] is the content from bounds[i] up to bounds[i+1], or empty if no extent has it.
	parts := make([]Payload, len(bounds)-1)
	for _, extent := range extents {
		index, _ := slices.BinarySearch(bounds, clampOffset(extent.Offset))
		for ; bounds[index] < clampOffset(extent.Offset+extent.Payload.length); index++ {
			parts[index] = extent.Payload.Slice(bounds[index]-extent.Offset, bounds[index+1]-extent.Offset)
		}
	}
	zeros := FromZeros(end - start)
	for index := range parts {
		if parts[index].length == 0 {
			parts[index] = zeros.Slice(0, bounds[index+1]-bounds[index])
		}
	}
	return Concatenate(parts...)
}
