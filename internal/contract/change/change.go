// Package change splits client calls into changes, the parts that persist atomically. The calls of run and those of
// restart share these rules.
package change

import (
	"iter"

	"lakemoor.example/crashcut/sdk/trace"
)

// SplitSectors yields the start and the end of each sector's part of the bytes from start to before end.
func SplitSectors(start, end, sectorSize int64) iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for first := start; first < end; {
			bound := min((first/sectorSize+1)*sectorSize, end)
			if !yield(first, bound) {
				return
			}
			first = bound
		}
	}
}

// ListSizes returns, in ascending order, the sizes that a write from start to before end gives a file of oldSize.
func ListSizes(oldSize, start, end int64, guarantees trace.Guarantees) (sizes []int64) {
	if guarantees.AtomicSizes {
		start = max(start, end-1)
	}
	for _, size := range SplitSectors(max(start, oldSize), end, trace.PageSize) {
		sizes = append(sizes, size)
	}
	return sizes
}

// TruncateOrder is the stripe size of a file under trace.Guarantees.OrdersTruncate, and otherwise 0.
type TruncateOrder int64

// NewTruncateOrder returns that of the file which creation has made.
func NewTruncateOrder(creation *trace.Call, guarantees trace.Guarantees) TruncateOrder {
	if !guarantees.OrdersTruncate || !guarantees.OrdersSector {
		return 0
	}
	return TruncateOrder(creation.StripeSize)
}

// FollowsPreviousSector reports whether a truncate to size clears the sector at offset only with the one before it.
func (o TruncateOrder) FollowsPreviousSector(size, offset int64) bool {
	return o > 0 && offset%int64(o) != 0 && (offset-1)/trace.PageSize*trace.PageSize >= size
}
