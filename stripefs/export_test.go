package stripefs

// GetShrinkCount returns the number by which requestReadSize knows that file has shrunk.
func (c *Client) GetShrinkCount(file Entry) (uint64, error) {
	out, err := c.callMetadata(request{Operation: opGetSize, ID: file.ID})
	return out.Generation, err
}

// SetFence makes the next request acquire the fence with the given name.
func (c *Client) SetFence(name string) {
	c.network.(*clientNetwork).fence = fence{Name: name, IsHeld: true}
}
