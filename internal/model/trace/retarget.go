package trace

// ReplaceTarget returns a binary trace that differs from content only in its Target. It does not decode
// the events, so the caller must know that the two builds record the same trace.
func ReplaceTarget(content []byte, target string) ([]byte, error) {
	header, sections, err := openContainer(content)
	if err != nil {
		return nil, err
	}
	header.Target = target
	file := writer{data: make([]byte, preambleLength)}
	codeHeader(&file, &header)
	return sealContainer(header, append(file.data, sections.data...))
}
