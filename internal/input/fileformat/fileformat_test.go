package fileformat

import (
	"encoding/binary"
	"strings"
	"testing"
)

// encodeHeader concatenates 32-bit integers and names of four bytes.
func encodeHeader(fields ...any) []byte {
	header := []byte("CDF\x01")
	for _, field := range fields {
		if name, isName := field.(string); isName {
			header = append(binary.BigEndian.AppendUint32(header, 4), name...)
		} else {
			header = binary.BigEndian.AppendUint32(header, uint32(field.(int)))
		}
	}
	return header
}

func TestNetCDFWritesNameTheirVariables(t *testing.T) {
	header := encodeHeader(2, 10, 2, "time", 0, "cell", 100, 12, 1, "note", 2, "text", 11, 3,
		"area", 1, 1, 0, 0, 5, 400, 1000, "time", 1, 0, 0, 0, 6, 8, 1400, "temp", 2, 0, 1, 0, 0, 5, 400, 1408)
	for offset, expected := range map[int64]string{
		4: "header with the record count", 900: "padding", 1000: "variable area", 1398: "variable area, variable time",
		1400 + 5*408: "variable time", 1400 + 5*408 - 4: "variable temp",
	} {
		if actual := DetectFormat(header).DescribeWrite(offset, make([]byte, 4)); actual != "netCDF "+expected {
			t.Errorf("offset %d: %q, expected %q", offset, actual, expected)
		}
	}
	for length := range header {
		if DetectFormat(header[:length]) != nil {
			t.Errorf("the first %d bytes of the header are accepted", length)
		}
	}
}

func TestHDF5WritesNameTheirStructures(t *testing.T) {
	padding := strings.Repeat("\x00", 512)
	format := DetectFormat([]byte(padding + superblockSignature))
	for data, expected := range map[string]string{
		superblockSignature: "superblock", "TREE\x01": "chunk B-tree node", "TREE" + padding + "HEAP": "group B-tree node, local heap",
		"\x01\x00\x05\x00\x01\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x01\x00\x28": "object header",
		"\x01\x00\x00\x00\x02\x00\x00\x00\x03":                                         "raw data",
	} {
		if actual := format.DescribeWrite(0, []byte(data+padding)); actual != "HDF5 "+expected {
			t.Errorf("%.20q: %q, expected %q", data, actual, expected)
		}
	}
}
