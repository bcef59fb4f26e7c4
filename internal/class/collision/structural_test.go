package collision

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/trace"
	"lakemoor.example/crashcut/test/testutil"
)

var (
	historyCount     = flag.Uint64("histories", 300, "number of random histories whose swaps of records are enumerated")
	firstHistorySeed = flag.Uint64("first-history-seed", 0, "seed of the first of them")
)

// writtenFile builds the pieces and the history of a file of fixed length.
type writtenFile struct {
	content []byte
	pieces  [][]string
	history []Change
	time    int32
}

func newWrittenFile(content string) *writtenFile {
	f := &writtenFile{content: make([]byte, len(content)), pieces: make([][]string, len(content)/pieceLength)}
	f.writeData(0, content)
	return f
}

func (f *writtenFile) writeData(offset int, data string) {
	copy(f.content[offset:], data)
	for index := offset / pieceLength; index*pieceLength < offset+len(data); index++ {
		piece := string(f.content[index*pieceLength:][:pieceLength])
		if !slices.Contains(f.pieces[index], piece) {
			f.pieces[index] = append(f.pieces[index], piece)
		}
		f.history = append(f.history, Change{f.time, index, slices.Index(f.pieces[index], piece)})
	}
	f.time++
}

func (f *writtenFile) buildMixtures(algorithm checksum.Algorithm) *Mixtures {
	return NewMixtures(algorithm, f.pieces, []int{len(f.pieces)}, f.history)
}

// isMatched reports whether content is in one of the products that m finds for preimage.
func isMatched(t *testing.T, m *Mixtures, preimage, content string) bool {
	t.Helper()
	products, isDecided := m.MatchPreimage(Content{preimage})
	if countMatches(t, m, products, m.algorithm.ComputeSum(preimage)); !isDecided {
		t.Error("the collisions are not decided")
	}
	return slices.ContainsFunc(products, func(product Product) bool { return m.isInProduct(m.alignContent(Content{content}), product) })
}

func TestLongRecordBetweenOtherChangesCollides(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	const marginLength, bodyLength = 900 * pieceLength, 1500*pieceLength - 30
	for _, mask := range []uint32{0, ^uint32(0), 0xa282ead8} {
		var versions [2]string
		registry := NewRegistry(checksum.CRC32C)
		for index := range versions {
			// The record starts and ends inside pieces whose other bytes do not change.
			body := strings.Repeat("h", 40) + generateData(random, bodyLength-40)
			sum := checksum.CRC32C.ComputeSum(body)
			record := string(binary.LittleEndian.AppendUint32([]byte(body), sum.GetCRC()^mask))
			versions[index] = generateData(random, marginLength) + "0123456789abc" + record + "0123456789abc" + generateData(random, marginLength)
			if mask == 0xa282ead8 {
				registry.AddComputedSums([]trace.Checksum{checksum.CRC32C.DescribeSum(sum, len(body))})
			}
		}
		m := newOverwrite(checksum.CRC32C, versions[:]...)
		m.SetRegistry(registry)
		end := len(versions[0]) - marginLength
		if !isMatched(t, m, versions[1], versions[1][:marginLength]+versions[0][marginLength:end]+versions[1][end:]) {
			t.Errorf("with the mask %#x, the swap of the record is not found", mask)
		}
	}
}

// The record has 1,500 sectors between 900 others on each side, and nothing has computed its CRC.
func TestLongRecordWithAMaskedCRCCollides(t *testing.T) {
	const marginLength, recordLength = 900 * pieceLength, 1500 * pieceLength
	for name, test := range map[string]struct {
		header, padding string
		writeLengths    []int
	}{
		"header":      {header: "MAGI"},
		"padding":     {padding: "\x00\x00\x00\x00"},
		"own write":   {writeLengths: []int{marginLength, recordLength}},
		"own writes":  {writeLengths: slices.Repeat([]int{10 * pieceLength}, 329)},
		"no boundary": {},
	} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(8, 8))
			var versions [2]string
			for index := range versions {
				body := test.header + generateData(random, recordLength-len(test.header+test.padding)-crcLength)
				record := string(binary.LittleEndian.AppendUint32([]byte(body), checksum.CRC32C.ComputeSum(body).GetCRC()^0xa282ead8))
				versions[index] = generateData(random, marginLength) + record + test.padding + generateData(random, marginLength)
			}
			f, offset := newWrittenFile(versions[0]), 0
			for _, length := range test.writeLengths {
				f.writeData(offset, versions[1][offset:][:length])
				offset += length
			}
			f.writeData(offset, versions[1][offset:])
			var violation error
			swapped := versions[1][:marginLength] + versions[0][marginLength:][:recordLength] + versions[1][marginLength+recordLength:]
			if !isMatched(t, f.buildMixtures(checksum.CRC32C), versions[1], swapped) {
				violation = errors.New("the swap of the record is not found")
			}
			if name == "no boundary" {
				testutil.ExpectKnownBug(t, "a masked CRC does not show the swap of a long record without a boundary", violation)
			} else if violation != nil {
				t.Error(violation)
			}
		})
	}
}

// Neither record has a boundary, and the second has another length.
func TestLongRecordCollidesBesideAnotherWithItsMask(t *testing.T) {
	const marginLength, recordLength = 500 * pieceLength, 1337 * pieceLength
	for _, otherLength := range []int{20 * pieceLength, 1100 * pieceLength} {
		random := rand.New(rand.NewPCG(10, 10))
		var versions [2]string
		for index := range versions {
			for _, length := range []int{recordLength, otherLength} {
				body := generateData(random, length-crcLength)
				record := binary.LittleEndian.AppendUint32([]byte(body), checksum.CRC32C.ComputeSum(body).GetCRC()^0x1badf00d)
				versions[index] += generateData(random, marginLength) + string(record)
			}
			versions[index] += generateData(random, marginLength)
		}
		swapped := versions[1][:marginLength] + versions[0][marginLength:][:recordLength] + versions[1][marginLength+recordLength:]
		if !isMatched(t, newOverwrite(checksum.CRC32C, versions[:]...), versions[1], swapped) {
			t.Errorf("beside a record of %d bytes, the swap of the record is not found", otherLength)
		}
	}
}

func TestLongRecordCollidesTogetherWithAShortOneInsideIt(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 9))
	const start, end = 30 * pieceLength, 33 * pieceLength
	var versions [2]string
	for index := range versions {
		inner := appendCRC(checksum.CRC32, generateData(random, end-start-crcLength))
		versions[index] = appendCRC(checksum.CRC32, generateData(random, start)+inner+generateData(random, start-crcLength))
	}
	m := newOverwrite(checksum.CRC32, versions[:]...)
	for _, outer := range versions {
		for index, inner := range versions {
			if !isMatched(t, m, versions[1], outer[:start]+inner[start:end]+outer[end:]) {
				t.Errorf("a mixture with version %d of the inner record is not found", index)
			}
		}
	}
}

// The files have a header, records and an index. Each step rewrites the records in writes of any length and order.
func TestEverySwapOfRecordsInTheHistoryCollides(t *testing.T) {
	seeds := []uint64{1150} // Three of its sectors cancel by chance.
	for index := range *historyCount {
		seeds = append(seeds, *firstHistorySeed+index)
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 6))
		algorithm := []checksum.Algorithm{checksum.CRC32, checksum.CRC32C}[random.IntN(2)]
		marginLength, recordLength, recordCount := pieceLength*(9+random.IntN(8)), pieceLength*(24+random.IntN(60)), 1+random.IntN(2)
		f, records := newWrittenFile(strings.Repeat("\x00", 2*marginLength+recordCount*recordLength)), make([][]string, recordCount)
		for range 2 + random.IntN(3) {
			for range 1 + random.IntN(2) {
				f.writeData(0, generateData(random, marginLength))
			}
			for index := range records {
				record, writeLength := appendCRC(algorithm, generateData(random, recordLength-4)), 20+random.IntN(200)
				order := random.Perm((recordLength-1)/writeLength + 1)
				if records[index] = append(records[index], record); random.IntN(2) == 0 {
					slices.Sort(order)
				}
				for _, ordinal := range order {
					f.writeData(marginLength+index*recordLength+ordinal*writeLength, record[ordinal*writeLength:min(recordLength, (ordinal+1)*writeLength)])
				}
			}
			f.writeData(len(f.content)-marginLength, generateData(random, marginLength))
		}
		m, final := f.buildMixtures(algorithm), string(f.content)
		for index, versions := range records {
			for step, record := range versions {
				start := marginLength + index*recordLength
				if !isMatched(t, m, final, final[:start]+record+final[start+recordLength:]) {
					t.Errorf("seed %d: the swap of record %d for that of step %d is not found", seed, index, step)
				}
			}
		}
		if !m.MayCollide(m) {
			t.Errorf("seed %d: replicas cannot collide", seed)
		}
	}
}

func TestSectorsThatAreCutIntoPiecesCollide(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 7))
	const sectorCount, cutCount, sectorLength = 60, 5, 5 * pieceLength
	zeros := strings.Repeat("\x00", sectorCount*sectorLength)
	// In the second pair, the first two pieces of sector 20 persist.
	for _, lost := range [][]int{{100, 101, 102, 103, 104, 150, 151, 152, 153, 154}, {102, 103, 104, 250, 251, 252, 253, 254}} {
		data := forgeCollision(zeros, generateData(random, len(zeros)), lost)
		m, sectors, damaged := newOverwrite(checksum.CRC32, zeros, data), make([]Sector, sectorCount), []byte(data)
		for index := range sectors {
			for count := range cutCount + 1 {
				sectors[index].Variants = append(sectors[index].Variants, append(slices.Repeat([]int{1}, count), make([]int, cutCount-count)...))
			}
			for cut := range cutCount {
				sectors[index].Pieces = append(sectors[index].Pieces, index*cutCount+cut)
			}
		}
		for _, piece := range lost {
			clear(damaged[piece*pieceLength:][:pieceLength])
		}
		if m.JoinPieces(sectors); !isMatched(t, m, data, string(damaged)) || !m.MayCollide(m) {
			t.Errorf("the loss of the pieces %v is not found", lost)
		}
	}
}
