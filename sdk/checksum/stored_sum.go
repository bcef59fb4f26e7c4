package checksum

import "slices"

// MatchStoredSum returns the mixtures with the checksum sum, whose only known preimages are the versions of m.
// isDecided is false if the caller must enumerate.
func (m *Mixtures) MatchStoredSum(sum Sum) (products []Product, isDecided bool) {
	registry := NewRegistry(m.algorithm)
	registry.AddPreimages(sum, m.FindVersions(sum)...)
	for _, preimage := range registry.preimages[sum] {
		matching, isDecided := m.MatchPreimage(preimage)
		if !isDecided {
			return nil, false
		}
		products = append(products, matching...)
	}
	if len(products) > 0 {
		return products, true
	}
	for _, known := range m.ListVersionSums() {
		registry.AddPreimages(known, m.FindVersions(known)...)
	}
	// The field may have had either byte order.
	reverseBytes := func(sum Sum) string {
		reversed := []byte(sum)
		slices.Reverse(reversed)
		return string(reversed)
	}
	for _, encode := range []func(Sum) string{func(sum Sum) string { return string(sum) }, reverseBytes} {
		if registry.ExplainsValue(encode(sum), encode) {
			return nil, true
		}
	}
	return m.MatchExactly(sum)
}

// HasLongerPrefix reports whether sum is the CRC of content followed by a non-empty prefix of following. That
// explains a checksum whose length field was torn.
func (a Algorithm) HasLongerPrefix(content, following Content, sum Sum) bool {
	if a == SHA256 {
		return false
	}
	table, state, expected := a.getRing().table, ^a.ComputeSum(content...).GetCRC(), ^sum.GetCRC()
	if state == expected {
		return false
	}
	for _, piece := range following {
		for index := range len(piece) {
			if state = table[byte(state)^piece[index]] ^ state>>8; state == expected {
				return true
			}
		}
	}
	return false
}
