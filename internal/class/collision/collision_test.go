package collision

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"lakemoor.example/crashcut/sdk/checksum"
	"lakemoor.example/crashcut/sdk/pattern"
)

const pieceLength = 16

func generateData(random *rand.Rand, length int) string {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return string(data)
}

func appendCRC(algorithm checksum.Algorithm, body string) string {
	return string(binary.LittleEndian.AppendUint32([]byte(body), algorithm.ComputeSum(body).GetCRC()))
}

// newOverwrite returns the mixtures of data that is overwritten with each of versions, one piece at a time.
func newOverwrite(algorithm checksum.Algorithm, versions ...string) *Mixtures {
	pieces := make([][]string, len(versions[0])/pieceLength)
	var history []Change
	for ordinal, version := range versions {
		for index := range pieces {
			piece := version[index*pieceLength:][:pieceLength]
			if !slices.Contains(pieces[index], piece) {
				pieces[index] = append(pieces[index], piece)
			}
			history = append(history, Change{int32(min(ordinal, 1) * len(history)), index, slices.Index(pieces[index], piece)})
		}
	}
	return NewMixtures(algorithm, pieces, []int{len(pieces)}, history)
}

// countMatches returns the number of mixtures in products, and requires that some of them have the checksum sum.
func countMatches(t *testing.T, m *Mixtures, products []Product, sum checksum.Sum) (total float64) {
	t.Helper()
	for _, product := range products {
		count, variants := 1.0, make([]int, product.PieceCount)
		for ordinal, factor := range product.Factors {
			count *= float64(len(factor.Assignments))
			for index, piece := range factor.Pieces {
				variants[piece] = factor.Assignments[ordinal%len(factor.Assignments)][index]
			}
		}
		if actual := m.algorithm.ComputeSum(m.getContent(variants)...); actual != sum {
			t.Errorf("the mixture %v has the checksum %x, expected %x", variants, actual, sum)
		}
		total += count
	}
	return total
}

func requireMatchCount(t *testing.T, m *Mixtures, preimage string, expected float64) {
	t.Helper()
	products, isDecided := m.MatchPreimage(Content{preimage})
	if count := countMatches(t, m, products, m.algorithm.ComputeSum(preimage)); !isDecided || count != expected {
		t.Errorf("%v of %d pieces: %g mixtures match (decided: %t), expected %g", m.algorithm, len(m.pieces), count, isDecided, expected)
	}
}

func TestStandardCheckValues(t *testing.T) {
	for algorithm, expected := range map[checksum.Algorithm]string{
		checksum.CRC32: "cbf43926", checksum.CRC32C: "e3069283", checksum.SHA256: "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225",
	} {
		if actual := hex.EncodeToString([]byte(algorithm.ComputeSum("1234", "56789"))); actual != expected {
			t.Errorf("%v returned %s, expected %s", algorithm, actual, expected)
		}
	}
}

func TestRandomDataMatchesOnlyItsVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for algorithm := range checksum.AlgorithmCount {
		versions := []string{generateData(random, 1600), generateData(random, 1600), generateData(random, 1600)}
		m := newOverwrite(algorithm, versions...)
		for _, version := range append(versions, versions[1][:800]+versions[0][800:]) {
			if found := m.FindVersions(algorithm.ComputeSum(version)); len(found) == 0 || !found[0].isEqual(Content{version}) {
				t.Errorf("%v: a version was not found by its checksum", algorithm)
			}
			requireMatchCount(t, m, version, 1)
		}
		requireMatchCount(t, m, generateData(random, 1600), 0)
		if m.MayCollide(m) {
			t.Errorf("%v: random data may collide", algorithm)
		}
	}
}

func TestRecordsWithTheirOwnCRCCollide(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, algorithm := range []checksum.Algorithm{checksum.CRC32, checksum.CRC32C} {
		for _, piecesPerRecord := range []int{1, 2, 5, 300} {
			var versions [3]string
			for index := range versions {
				versions[index] = generateData(random, pieceLength)
				for range 20 {
					versions[index] += appendCRC(algorithm, generateData(random, piecesPerRecord*pieceLength-4))
				}
			}
			m := newOverwrite(algorithm, versions[:]...)
			requireMatchCount(t, m, versions[1], 3486784401) // 3^20
			if !m.MayCollide(m) {
				t.Errorf("%v: records of %d pieces cannot collide", algorithm, piecesPerRecord)
			}
		}
	}
}

// forgeCollision changes the last four bytes of the last of pieces in updated, so that the CRC of
// original stays the same if exactly those pieces are updated.
func forgeCollision(original, updated string, pieces []int) string {
	end := (slices.Max(pieces) + 1) * pieceLength
	difference, forged := make([]byte, end-4), []byte(updated)
	for position := range difference {
		if slices.Contains(pieces, position/pieceLength) {
			difference[position] = original[position] ^ updated[position]
		}
	}
	remainder := getRing(checksum.CRC32).computeRemainder(string(difference))
	binary.LittleEndian.PutUint32(forged[end-4:], binary.LittleEndian.Uint32([]byte(original[end-4:]))^remainder)
	return string(forged)
}

func TestDistantPiecesCollide(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for pieceCount, pieces := range map[int][]int{5000: {3, 1000}, 90: {0, 40, 88}, 32: {1, 9, 20, 30}, 14: {0, 2, 5, 7, 11, 13}} {
		original := generateData(random, pieceCount*pieceLength)
		updated := forgeCollision(original, generateData(random, len(original)), pieces)
		requireMatchCount(t, newOverwrite(checksum.CRC32, original, updated), original, 2)
	}
}

func TestMatchExactlyNeedsNoPreimage(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for pieceCount, expected := range map[int]float64{24: 1, 38: 64, 64: 0} {
		m := newOverwrite(checksum.CRC32, generateData(random, pieceCount*pieceLength), generateData(random, pieceCount*pieceLength))
		variants := make([]int, pieceCount)
		for index := range variants {
			variants[index] = random.IntN(2)
		}
		sum := checksum.CRC32.ComputeSum(m.getContent(variants)...)
		products, isDecided := m.MatchExactly(sum)
		if count := countMatches(t, m, products, sum); count != expected || isDecided != (expected > 0) {
			t.Errorf("%g mixtures of %d pieces match (decided: %t), expected %g", count, pieceCount, isDecided, expected)
		}
	}
}

func TestOnlyValuesOfKnownOriginAreArtifacts(t *testing.T) {
	registry, stream := NewRegistry(checksum.CRC32), string(pattern.Generate("data", 300))
	registry.AddPreimages("ABCD", Content{"some pay", "l", "oad"})
	registry.AddPreimages("EFGH", Content{""})
	m := NewMixtures(checksum.CRC32, [][]string{{stream[:200]}}, []int{1}, nil)
	for stored, expected := range map[string]bool{
		"\x00\x00\x00\x00": true, "\xff\xff\xff\xff": true, "ABGH": true, "A\x00\x00\x00": true, "\x00FGH": true,
		stream[200:204]: true, stream[200:203] + "\x00": true, stream[200:202] + "AB": true,
		"yloa": false, "ABXH": false, "AFCH": false, "WXYZ": false, "WXY\x00": false, stream[200:202] + "XY": false,
	} {
		if actual := registry.IsArtifact(checksum.Sum(stored), m, ListEncoders(checksum.CRC32)); actual != expected {
			t.Errorf("IsArtifact(%q) is %t, expected %t", stored, actual, expected)
		}
	}
}

func TestUnalignedRewriteIsPrincipalVersion(t *testing.T) {
	history := []Change{{0, 0, 0}, {0, 1, 0}, {0, 2, 0}}
	for step := 1; step <= 2; step++ { // Two writes per step share piece 1.
		time := int32(4 * step)
		history = append(history, Change{time, 0, step}, Change{time + 1, 1, 2*step - 1})
		history = append(history, Change{time + 2, 1, 2 * step}, Change{time + 3, 2, step})
	}
	variants := []string{"a", "b", "c", "d", "e"}
	m := NewMixtures(checksum.SHA256, [][]string{variants, variants, variants}, []int{3}, history)
	if expected := []int{1, 2, 1}; !slices.ContainsFunc(m.principalVersions, func(v []int) bool { return slices.Equal(v, expected) }) {
		t.Errorf("principalVersions = %v, expected %v among them", m.principalVersions, expected)
	}
}
