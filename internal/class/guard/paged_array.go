package guard

const termsPerPage = 32

// pagedArray has an element for each term, at a fixed address. It allocates only the pages that are used. Its zero value is ready.
type pagedArray[T any] struct{ pages []*[termsPerPage]T }

// getElement returns the element of the term of f.
func (a *pagedArray[T]) getElement(f Guard) *T {
	index := int(uint32(f) / (2 * termsPerPage))
	if index >= len(a.pages) {
		a.pages = reserveCapacity(a.pages, index+1-len(a.pages))[:index+1]
	}
	if a.pages[index] == nil {
		a.pages[index] = new([termsPerPage]T)
	}
	return a.getAllocatedElement(f)
}

// getAllocatedElement is getElement after an earlier call of that.
func (a *pagedArray[T]) getAllocatedElement(f Guard) *T {
	return &a.pages[uint32(f)/(2*termsPerPage)][uint32(f)/2%termsPerPage]
}
