package trace

// Checksum is a checksum that the recorded program has computed.
type Checksum struct {
	// Algorithm is a checksum.Algorithm.
	Algorithm uint8
	// Prefix is the first four bytes of the checksum in big-endian order, and so all of a CRC.
	Prefix uint32
	// Length is the number of bytes that it was computed from.
	Length int
}
