package statespace

// arena allocates zeroed slices, and frees them in stack order.
type arena[T any] struct {
	blocks [][]T
	top    arenaMark
}

// arenaMark is a position in an arena, and the number of elements that are allocated before it.
type arenaMark struct{ block, offset, length int }

func (a *arena[T]) allocateSlice(length int) []T {
	a.top.length += length
	for ; ; a.top.block, a.top.offset = a.top.block+1, 0 {
		if a.top.block == len(a.blocks) {
			a.blocks = append(a.blocks, make([]T, max(length, 1024<<min(len(a.blocks), 7))))
		}
		if block, end := a.blocks[a.top.block], a.top.offset+length; end <= len(block) {
			result := block[a.top.offset:end:end]
			a.top.offset = end
			clear(result)
			return result
		}
	}
}
