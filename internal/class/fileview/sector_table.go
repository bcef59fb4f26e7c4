package fileview

import (
	"bytes"
	"errors"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/trace"
)

// SectorTable numbers, from 1, the whole sectors in the writes of a trace. The target and the service both have that
// trace, so a message holds the number of such a sector instead of its bytes.
type SectorTable struct {
	sectors [][]byte
	// numbers is indexed by the hash of a sector. Only the target builds it.
	numbers map[uint64]int64
}

// NewSectorTable requires a trace with its data.
func NewSectorTable(t *trace.Trace) *SectorTable {
	table, sectorSize := new(SectorTable), t.Servers[0].SectorSize
	for index := range t.Calls {
		call := &t.Calls[index]
		for start := int(-call.Offset) & (sectorSize - 1); start+sectorSize <= len(call.Data); start += sectorSize {
			table.sectors = append(table.sectors, call.Data[start:][:sectorSize])
		}
	}
	return table
}

// replaceSector clears *data and returns its number, or returns 0.
func (s *SectorTable) replaceSector(data *[]byte) int64 {
	if s.numbers == nil {
		s.numbers = make(map[uint64]int64, len(s.sectors))
		for index, sector := range s.sectors {
			s.numbers[xxh3.Hash(image.TrimZeros(sector))] = int64(index + 1)
		}
	}
	*data = image.TrimZeros(*data)
	number := s.numbers[xxh3.Hash(*data)]
	if number == 0 || len(*data) == 0 || !bytes.Equal(image.TrimZeros(s.sectors[number-1]), *data) {
		return 0
	}
	*data = nil
	return number
}

var errUnknownSector = errors.New("the target refers to a sector that no call has written")

// restoreSector reverts replaceSector, apart from trailing zeros.
func (s *SectorTable) restoreSector(data *[]byte, number int64) error {
	if number < 0 || number > int64(len(s.sectors)) {
		return errUnknownSector
	}
	if number > 0 {
		*data = s.sectors[number-1]
	}
	return nil
}

func (d Description) visitSectorCases(yield func(*Case) bool) {
	for _, node := range d.Nodes {
		for sector := 0; node != nil && sector < len(node.Sectors); sector++ {
			for index := range node.Sectors[sector] {
				if !yield(&node.Sectors[sector][index]) {
					return
				}
			}
		}
	}
}

// CompressDescription replaces the Data of sectors by a Number where possible.
func (s *SectorTable) CompressDescription(description Description) {
	for c := range description.visitSectorCases {
		c.Number = s.replaceSector(&c.Data)
	}
}

// ExpandDescription reverts CompressDescription.
func (s *SectorTable) ExpandDescription(description Description) error {
	for c := range description.visitSectorCases {
		if err := s.restoreSector(&c.Data, c.Number); err != nil {
			return err
		}
		c.Number = 0
	}
	return nil
}

// ExpandFiles restores the sectors that NewCompressingPhase has omitted. A sector without a number is unchanged.
func (s *SectorTable) ExpandFiles(files []image.File, numbers []int64) error {
	for _, file := range files {
		for index := 0; index < len(file.Sectors) && len(numbers) > 0; index, numbers = index+1, numbers[1:] {
			if err := s.restoreSector(&file.Sectors[index], numbers[0]); err != nil {
				return err
			}
		}
	}
	return nil
}
