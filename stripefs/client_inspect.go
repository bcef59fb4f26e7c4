package stripefs

import "lakemoor.example/crashcut/sdk/payload"

// ReuseResults lets later reads reuse the memory of the results that ReadAll returns from now until release.
// Those results are then invalid. It suits a caller that only compares or hashes them.
func (c *Client) ReuseResults() (release func()) {
	outer, results := c.results, new(payload.Arena)
	if !MayCacheResults() { // A cache could retain the memory.
		c.results = results
	}
	return func() {
		c.results = outer
		results.Release()
	}
}

// InspectAll passes the result of a successful ReadAll to inspect, which must not retain it.
func (c *Client) InspectAll(file Entry, offset, length int64, inspect func(data []byte)) error {
	defer c.ReuseResults()()
	data, err := c.ReadAll(file, offset, length)
	if err == nil {
		inspect(data)
	}
	return err
}

// allocateResult returns length zero bytes for the result of ReadAll.
func (c *Client) allocateResult(length int64) []byte {
	if c.results == nil {
		return make([]byte, length)
	}
	result := c.results.Allocate(int(length))
	clear(result)
	return result
}
