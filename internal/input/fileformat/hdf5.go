package fileformat

import (
	"bytes"
	"encoding/binary"
)

const superblockSignature = "\x89HDF\r\n\x1a\n"

// maxScannedLength bounds the search for further structures in one write. The library merges adjacent ones.
const maxScannedLength = 64 << 10

// hdf5Structures maps the first bytes of a structure to its name. They follow the HDF5 file format specification.
var hdf5Structures = map[string]string{
	superblockSignature[:4]: "superblock",

	"OHDR": "object header", "OCHK": "object header continuation", "SNOD": "symbol table node",
	"HEAP": "local heap", "GCOL": "global heap", "FRHP": "fractal heap", "FHDB": "fractal heap", "FHIB": "fractal heap",
	"BTHD": "B-tree header", "BTIN": "B-tree node", "BTLF": "B-tree node", "TREE": "group B-tree node",
	"FSHD": "free-space manager", "FSSE": "free-space manager", "SMTB": "shared message table", "SMLI": "shared message table",
	"FAHD": "chunk index", "FADB": "chunk index", "EAHD": "chunk index", "EAIB": "chunk index", "EASB": "chunk index", "EADB": "chunk index",
}

// identifyHDF5Structure returns the name of the structure that data starts with, or "".
func identifyHDF5Structure(data []byte) string {
	const prefixLength, maxMessageType = 24, 0x18
	switch {
	case len(data) < prefixLength:
		return ""
	case bytes.HasPrefix(data, []byte("TREE\x01")):
		return "chunk B-tree node"
	// A version 1 object header has no signature: a version, a message count, a link count, an aligned size and padding.
	case data[0] == 1 && data[1] == 0 && data[2] != 0 && binary.LittleEndian.Uint32(data[4:]) < 1<<8 &&
		data[8]%8 == 0 && binary.LittleEndian.Uint64(data[8:])-1 < 1<<16 && binary.LittleEndian.Uint16(data[16:]) <= maxMessageType &&
		data[18]%8 == 0 && binary.LittleEndian.Uint16(data[18:]) > 0:
		return "object header"
	}
	return hdf5Structures[string(data[:4])]
}

func listHDF5Structures(_ int64, data []byte) (names []string) {
	for index := range min(len(data), maxScannedLength) {
		// Every signature starts with one of these bytes.
		if first := data[index]; first == 1 || first == superblockSignature[0] || 'B' <= first && first <= 'T' {
			if name := identifyHDF5Structure(data[index:]); name != "" {
				names = append(names, name)
			}
		}
	}
	if names == nil {
		return []string{"raw data"}
	}
	return names
}
