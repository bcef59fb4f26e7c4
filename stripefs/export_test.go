package stripefs

// GetShrinkCount returns the number by which requestReadSize knows that file has shrunk.
func (c *Client) GetShrinkCount(file Entry) (uint64, error) {
	out, err := c.callMetadata(request{Operation: opGetSize, ID: file.ID})
	return out.Generation, err
}
