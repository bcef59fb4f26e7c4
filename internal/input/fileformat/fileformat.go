// Package fileformat names the structures of HDF5 and netCDF files that a write changes, for findings.
package fileformat

import (
	"bytes"
	"slices"
	"strings"
)

const (
	// HeaderLength is the number of leading bytes of a file that DetectFormat examines.
	HeaderLength = 1 << 20
	// maxNameCount bounds the structures that one description names.
	maxNameCount = 3
)

// Format is the format of one file.
type Format struct {
	// Name is "HDF5", which includes netCDF-4, or "netCDF".
	Name           string
	listStructures func(offset int64, data []byte) []string
}

// DetectFormat returns the format of the file that starts with header, or nil.
func DetectFormat(header []byte) *Format {
	// An HDF5 superblock may follow a user block, whose size is a power of two from 512.
	for offset := 0; offset < len(header); offset = max(2*offset, 512) {
		if bytes.HasPrefix(header[offset:], []byte(superblockSignature)) {
			return &Format{"HDF5", listHDF5Structures}
		}
	}
	if layout := parseNetCDFHeader(header); layout != nil {
		return &Format{"netCDF", layout.listStructures}
	}
	return nil
}

// DescribeWrite returns a noun phrase, which starts with f.Name, for what data holds at offset.
func (f *Format) DescribeWrite(offset int64, data []byte) string {
	var names []string
	for _, name := range f.listStructures(offset, data) {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if len(names) > maxNameCount {
		names = append(names[:maxNameCount], "...")
	}
	return f.Name + " " + strings.Join(names, ", ")
}
