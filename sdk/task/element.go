package task

// elementPageShift selects the number of consecutive indexes that share an entry of an ElementCache.
const elementPageShift = 10

// ElementCache maps elements to values, and is fast for consecutive indexes. It serves the
// implementations of Context. Its zero value is empty.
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

// GetSlot returns the value of element, initially zero. The pointer is valid until the next call.
func (c *ElementCache[V]) GetSlot(element Element) *V {
	if key := (elementPageKey{element.Index >> elementPageShift, element.Key}); c.latestPage == nil || key != c.latestKey {
		if c.latestKey, c.latestPage = key, c.pages[key]; c.latestPage == nil {
			if c.pages == nil {
				c.pages = map[elementPageKey]*[]V{}
			}
			c.latestPage = new([]V)
			c.pages[key] = c.latestPage
		}
	}
	page, index := c.latestPage, int(element.Index&(1<<elementPageShift-1))
	if index >= len(*page) {
		*page = append(*page, make([]V, index+1-len(*page))...)
	}
	return &(*page)[index]
}

// ComparePair is the predicate of AreAllEqual, for the implementations of Context.
func ComparePair(getPair func(int) (Element, string)) func(Context, int) (bool, error) {
	return func(context Context, index int) (bool, error) {
		element, expected := getPair(index)
		text, err := context.EvaluateElement(element)
		return text == expected, err
	}
}
