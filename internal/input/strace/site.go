package strace

import (
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"lakemoor.example/crashcut/internal/input/fileformat"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// framePrefix starts each line of a call stack in strace's log.
const framePrefix = " > "

var (
	// framePattern matches "/path/module(symbol+0x1f) [0x1234]", whose last number is an offset in the module's file.
	framePattern = regexp.MustCompile(`^(/.*?)\((.*?)(?:\+0x[0-9a-f]+)?\) \[(0x[0-9a-f]+)\]`)
	// entryPointPattern matches the public functions of HDF5, netCDF, PnetCDF and MPI-IO.
	entryPointPattern = regexp.MustCompile(`^(H5[A-Z]+[a-z]|nc_|ncmpi_|P?MPI_File_)`)
)

type frame struct {
	module, symbol string
	offset         uint64
}

func getProgramSite(callName string, p *process) trace.Site {
	return trace.Site{Function: p.program, File: callName + " in " + p.program}
}

// describeSite returns the origin of an event that c has caused on f, which may be nil.
func (m *model) describeSite(c *call, f *file, event trace.Event) trace.Site {
	site := getProgramSite(c.name, c.thread.process)
	var sources []trace.Site
	for _, line := range c.stack {
		match := framePattern.FindStringSubmatch(line)
		if match == nil {
			continue
		}
		offset, _ := strconv.ParseUint(match[3], 0, 64) // An overflow gives an offset without a source line.
		if entryPointPattern.MatchString(match[2]) {
			name := strings.Replace(match[2], "PMPI_", "MPI_", 1)
			site, sources = trace.Site{Function: name, File: name + " in " + c.thread.process.program}, nil
		} else if source := m.findSource(frame{match[1], match[2], offset}); source.Line > 0 {
			sources = append(sources, source)
		}
	}
	if len(sources) > 0 {
		site, site.Callers = sources[0], sdktrace.EncodeCallers(sources[1:])
	}
	if event.Op == trace.Write || event.Op == trace.Truncate {
		site.Structure = m.describeStructure(f, event)
	}
	return site
}

// findSource returns the line of a frame of the program itself, or the zero Site if it has no debugging information.
func (r *recording) findSource(f frame) trace.Site {
	site, isKnown := r.sources[f]
	if !isKnown && !strings.Contains(path.Base(f.module), ".so") {
		if r.sources == nil {
			r.sources = map[frame]trace.Site{}
		}
		site = readSource(f)
		r.sources[f] = site
	}
	return site
}

func readSource(f frame) trace.Site {
	module, err := elf.Open(f.module)
	if err != nil {
		return trace.Site{}
	}
	defer module.Close()
	data, err := module.DWARF()
	index := slices.IndexFunc(module.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_LOAD && f.offset-p.Off < p.Filesz })
	if err != nil || index < 0 {
		return trace.Site{}
	}
	address := f.offset - module.Progs[index].Off + module.Progs[index].Vaddr - 1 // A return address follows its call.
	unit, err := data.Reader().SeekPC(address)
	if err != nil {
		return trace.Site{}
	}
	var entry dwarf.LineEntry
	if lines, err := data.LineReader(unit); err != nil || lines == nil || lines.SeekPC(address, &entry) != nil || entry.File == nil {
		return trace.Site{}
	}
	return trace.Site{Function: cmp.Or(f.symbol, path.Base(f.module)), File: path.Base(entry.File.Name), Line: entry.Line}
}

// describeStructure names what event changes in a file of a known format. A library may write the header last,
// so the format comes from an earlier pass over the log.
func (m *model) describeStructure(f *file, event trace.Event) string {
	format := m.formats[f.inode]
	switch {
	case format == nil:
		return ""
	case event.Op == trace.Truncate:
		return format.Name + " end of file"
	}
	return format.DescribeWrite(event.Offset, event.Data)
}

// detectFormats returns the formats of the files at the end of the log.
func (m *model) detectFormats() map[trace.Inode]*fileformat.Format {
	formats := map[trace.Inode]*fileformat.Format{}
	for inode, f := range m.files {
		if len(f.writers) == 0 {
			continue
		}
		if format := fileformat.DetectFormat(f.readRange(0, min(f.size, fileformat.HeaderLength))); format != nil {
			formats[inode] = format
		}
	}
	return formats
}
