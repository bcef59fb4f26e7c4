package taskrules

// elementPageShift selects the number of consecutive indexes that share an entry of an ElementCache.
const elementPageShift = 10

// ElementCache maps the key and the index of a task.Element to a value, and is fast for consecutive
// indexes. Its zero value is empty.
type ElementCache[V any] struct {
	pages map[elementPageKey]*[]V
	// latestPage is nil or the element of pages for latestKey.
	latestKey  elementPageKey
	latestPage *[]V
}

type elementPageKey struct {
	page int64
	key  string
}

// GetSlot returns the value of an element, initially zero. The pointer is valid until the next call.
func (c *ElementCache[V]) GetSlot(elementKey string, elementIndex int64) *V {
	if key := (elementPageKey{elementIndex >> elementPageShift, elementKey}); c.latestPage == nil || key != c.latestKey {
		if c.latestKey, c.latestPage = key, c.pages[key]; c.latestPage == nil {
			if c.pages == nil {
				c.pages = map[elementPageKey]*[]V{}
			}
			c.latestPage = new([]V)
			c.pages[key] = c.latestPage
		}
	}
	page, index := c.latestPage, int(elementIndex&(1<<elementPageShift-1))
	if index >= len(*page) {
		*page = append(*page, make([]V, index+1-len(*page))...)
	}
	return &(*page)[index]
}
