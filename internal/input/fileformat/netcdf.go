package fileformat

import "bytes"

// netCDFTypeSizes is indexed by the type code of an attribute or a variable.
var netCDFTypeSizes = [...]int64{0, 1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8}

// netCDFLayout is the header of a file in one of the three classic formats.
type netCDFLayout struct {
	headerLength, recordLength int64
	variables                  []netCDFVariable
}

type netCDFVariable struct {
	name string
	// begin and length are those of the data, or of its first record.
	begin, length int64
	hasRecords    bool
}

// headerReader reads big-endian fields. After the end of the data it returns zeros.
type headerReader struct {
	data []byte
	// countSize is the size of a count or a length.
	countSize   int64
	isTruncated bool
}

func (r *headerReader) readBytes(length int64) []byte {
	paddedLength := (length + 3) &^ 3
	if length < 0 || paddedLength < 0 || paddedLength > int64(len(r.data)) {
		r.data, r.isTruncated = nil, true
		return nil
	}
	result := r.data[:length]
	r.data = r.data[paddedLength:]
	return result
}

func (r *headerReader) readInteger(size int64) (value int64) {
	for _, digit := range r.readBytes(size) {
		value = value<<8 | int64(digit)
	}
	return value
}

func (r *headerReader) readCount() int64 { return r.readInteger(r.countSize) }

// readElements calls readElement as often as the next count says.
func (r *headerReader) readElements(readElement func()) {
	for count := r.readCount(); count > 0 && !r.isTruncated; count-- {
		readElement()
	}
}

// readList reads a tag and a list of named elements.
func (r *headerReader) readList(readElement func(name string)) {
	r.readInteger(4)
	r.readElements(func() { readElement(string(r.readBytes(r.readCount()))) })
}

func (r *headerReader) skipAttributes() {
	r.readList(func(string) {
		size := netCDFTypeSizes[r.readInteger(4)%int64(len(netCDFTypeSizes))]
		r.readBytes(size * r.readCount())
	})
}

// parseNetCDFHeader returns nil unless data starts with a complete header.
func parseNetCDFHeader(data []byte) *netCDFLayout {
	// The sizes of a count and of an offset, by version.
	sizes := map[string][2]int64{"CDF\x01": {4, 4}, "CDF\x02": {4, 8}, "CDF\x05": {8, 8}}[string(data[:min(len(data), 4)])]
	if sizes[0] == 0 {
		return nil
	}
	r, layout := &headerReader{data: data[4:], countSize: sizes[0]}, &netCDFLayout{}
	r.readCount()
	dimensionCount, recordDimension := int64(0), int64(-1)
	r.readList(func(string) {
		if dimensionCount++; r.readCount() == 0 {
			recordDimension = dimensionCount - 1
		}
	})
	r.skipAttributes()
	r.readList(func(name string) {
		variable := netCDFVariable{name: string(bytes.ToValidUTF8([]byte(name), []byte("?")))}
		r.readElements(func() { variable.hasRecords = r.readCount() == recordDimension || variable.hasRecords })
		r.skipAttributes()
		r.readInteger(4)
		if variable.length, variable.begin = r.readCount(), r.readInteger(sizes[1]); variable.hasRecords {
			layout.recordLength += variable.length
		}
		layout.variables = append(layout.variables, variable)
	})
	if layout.headerLength = int64(len(data) - len(r.data)); r.isTruncated {
		return nil
	}
	return layout
}

func (l *netCDFLayout) listStructures(offset int64, data []byte) (names []string) {
	if offset < l.headerLength {
		return []string{"header with the record count"}
	}
	for _, variable := range l.variables {
		begin := variable.begin
		if variable.hasRecords && l.recordLength > 0 && offset >= begin+variable.length {
			begin += ((offset-begin-variable.length)/l.recordLength + 1) * l.recordLength
		}
		if begin < offset+int64(len(data)) && offset < begin+variable.length {
			names = append(names, "variable "+variable.name)
		}
	}
	if names == nil {
		return []string{"padding"}
	}
	return names
}
