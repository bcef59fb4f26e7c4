package image

import (
	"encoding/binary"
	"path"

	"github.com/zeebo/xxh3"

	"lakemoor.example/crashcut/internal/model/persistence"
	"lakemoor.example/crashcut/sdk/disk"
)

// ObservationHash identifies an Access together with its result.
type ObservationHash [16]byte

// Observations hashes the results of accesses to one image, which must not change meanwhile. The hashes do not depend on
// inode numbers, so they are comparable between traces with one size of sectors. It is not safe for concurrent use.
type Observations struct {
	output []byte
	// files has each path of the image. The root's directory is not that of a disk.
	files  map[string]*observedFile
	hashes map[Access]ObservationHash
	hasher *xxh3.Hasher
	buffer []byte
}

// observedFile is an inode with all its paths, in the order of a walk by name.
type observedFile struct {
	*inode
	sectorSize int64
	paths      []string
}

// NewObservations returns the observations of img, with output as what the program had printed.
func NewObservations(img *Image, output []byte) *Observations {
	root := &observedFile{inode: &inode{kind: disk.Directory}, paths: []string{"/"}}
	o := &Observations{output: output, files: map[string]*observedFile{"/": root}, hashes: map[Access]ObservationHash{}, hasher: xxh3.New()}
	for index := range img.disks {
		source := &img.disks[index]
		root.entries.setValue(source.name, source.root)
		o.addFile(source, source.root, "/"+source.name, map[persistence.Inode]*observedFile{})
	}
	return o
}

func (o *Observations) addFile(source *memoryDisk, id persistence.Inode, filePath string, byInode map[persistence.Inode]*observedFile) {
	if byInode[id] == nil {
		byInode[id] = &observedFile{inode: source.getInode(id), sectorSize: source.sectorSize}
	}
	file := byInode[id]
	file.paths = append(file.paths, filePath)
	o.files[filePath] = file
	if len(file.paths) > 1 { // The entries of a directory in a cycle are added once.
		return
	}
	for _, entry := range file.entries {
		o.addFile(source, entry.value, filePath+"/"+entry.key, byInode)
	}
}

// HashAccess returns a hash that is equal for two images only if access has the same result in both.
func (o *Observations) HashAccess(access Access) ObservationHash {
	hash, isKnown := o.hashes[access]
	if isKnown {
		return hash
	}
	o.hasher.Reset()
	o.writeText(access.Path)
	o.writeNumbers(int64(access.Kind), access.Offset, access.Length)
	if access.Kind == OutputAccess {
		o.writeBytes(o.output)
	} else {
		o.writeResult(access)
	}
	hash = o.hasher.Sum128().Bytes()
	o.hashes[access] = hash
	return hash
}

func (o *Observations) writeResult(access Access) {
	file := o.files[access.Path]
	if file == nil {
		o.writeNumbers(int64(disk.Absent))
		return
	}
	// The paths identify the inode, and give the link count of a file.
	o.writeNumbers(int64(file.kind), int64(len(file.paths)))
	for _, filePath := range file.paths {
		o.writeText(filePath)
	}
	switch access.Kind {
	case LookupAccess:
		if file.kind == disk.Symlink {
			o.writeContent(file, 0, WholeLength)
		}
	case ListingAccess:
		o.writeNumbers(int64(len(file.entries)))
		for _, entry := range file.entries {
			o.writeResult(Access{Kind: LookupAccess, Path: path.Join(file.paths[0], entry.key)})
		}
	case StatusAccess:
		o.writeNumbers(file.size, o.countSubdirectories(file))
	case AttributeAccess:
		o.writeNumbers(int64(len(file.attributes)))
		for _, attribute := range file.attributes {
			o.writeText(attribute.key)
			o.writeText(*attribute.value)
		}
	case ContentAccess:
		o.writeContent(file, access.Offset, access.Offset+access.Length)
	case TreeAccess:
		o.writeTree(file, access.Path)
	case OutputAccess:
	}
}

func (o *Observations) countSubdirectories(directory *observedFile) (count int64) {
	for _, entry := range directory.entries {
		if o.files[path.Join(directory.paths[0], entry.key)].kind == disk.Directory {
			count++
		}
	}
	return count
}

func (o *Observations) writeTree(file *observedFile, filePath string) {
	for _, kind := range []AccessKind{ListingAccess, AttributeAccess, ContentAccess} {
		o.writeResult(Access{Kind: kind, Path: filePath, Length: WholeLength})
	}
	for _, entry := range file.entries {
		o.writeResult(Access{Kind: TreeAccess, Path: path.Join(filePath, entry.key)})
	}
}

// writeContent adds the bytes of file from start to end. It skips the sectors that are all zeros, so a hole costs no time.
func (o *Observations) writeContent(file *observedFile, start, end int64) {
	end = min(end, file.size)
	o.writeNumbers(end)
	if start >= end {
		return
	}
	first, _ := file.sectors.findKey(start - start%file.sectorSize)
	for _, element := range file.sectors[first:] {
		if element.key >= end {
			break
		}
		data := element.value.data
		low := min(max(start-element.key, 0), int64(len(data)))
		if data = TrimZeros(data[low:min(end-element.key, int64(len(data)))]); len(data) > 0 {
			hash := xxh3.Hash128(data)
			o.writeNumbers(element.key+low, int64(hash.Hi), int64(hash.Lo))
		}
	}
	o.writeNumbers(-1)
}

func (o *Observations) writeNumbers(numbers ...int64) {
	o.buffer = o.buffer[:0]
	for _, number := range numbers {
		o.buffer = binary.LittleEndian.AppendUint64(o.buffer, uint64(number))
	}
	_, _ = o.hasher.Write(o.buffer) // It cannot fail.
}

func (o *Observations) writeBytes(data []byte) {
	o.writeNumbers(int64(len(data)))
	_, _ = o.hasher.Write(data) // It cannot fail.
}

func (o *Observations) writeText(text string) { o.writeBytes([]byte(text)) }
