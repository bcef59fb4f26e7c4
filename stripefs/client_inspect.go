package stripefs

import "lakemoor.example/crashcut/sdk/payload"

// inspection holds the memory that one InspectAll has given to ReadAll.
type inspection struct{ buffers []*payload.Buffer }

// InspectAll passes the result of a successful ReadAll to inspect, which must not retain it. Its memory is reused.
func (c *Client) InspectAll(file Entry, offset, length int64, inspect func(data []byte)) error {
	current := new(inspection)
	if !MayCacheResults() { // A cache could retain the memory.
		c.inspection = current
	}
	defer func() {
		c.inspection = nil
		for _, buffer := range current.buffers {
			buffer.Release()
		}
	}()
	data, err := c.ReadAll(file, offset, length)
	if err == nil {
		inspect(data)
	}
	return err
}

// allocateResult returns length zero bytes for the result of ReadAll.
func (c *Client) allocateResult(length int64) []byte {
	if c.inspection == nil {
		return make([]byte, length)
	}
	buffer := payload.AcquireBuffer(int(length))
	c.inspection.buffers = append(c.inspection.buffers, buffer)
	return buffer.Bytes[:length:length]
}
