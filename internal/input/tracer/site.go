package tracer

import (
	"cmp"
	"debug/dwarf"
	"debug/elf"
	"path"
	"regexp"
	"strings"

	"lakemoor.example/crashcut/internal/input/fileformat"
	"lakemoor.example/crashcut/internal/input/tracer/capture"
	"lakemoor.example/crashcut/internal/model/trace"
	sdktrace "lakemoor.example/crashcut/sdk/trace"
)

// entryPointPattern matches the public functions of HDF5, netCDF, PnetCDF and MPI-IO.
var entryPointPattern = regexp.MustCompile(`^(H5[A-Z]+[a-z]|nc_|ncmpi_|P?MPI_File_)`)

// sourceCache holds the result of readSource for each frame.
type sourceCache map[capture.Frame]trace.Site

func getProgramSite(callName, program string) trace.Site {
	return trace.Site{Function: program, File: callName + " in " + program}
}

// describeSite returns the origin of record.
func (c sourceCache) describeSite(record *capture.Record) trace.Site {
	site := getProgramSite(record.CallName, record.Program)
	var sources []trace.Site
	for _, frame := range record.Stack {
		if entryPointPattern.MatchString(frame.Symbol) {
			name := strings.Replace(frame.Symbol, "PMPI_", "MPI_", 1)
			site, sources = trace.Site{Function: name, File: name + " in " + record.Program}, nil
		} else if source := c.findSource(frame); source.Line > 0 {
			sources = append(sources, source)
		}
	}
	if len(record.PythonStack) > 0 { // The native frames are those of the interpreter.
		sources = record.PythonStack
	}
	if len(sources) > 0 {
		site, site.Callers = sources[0], sdktrace.EncodeCallers(sources[1:])
	}
	return site
}

// findSource returns the line of a frame of the program itself, or the zero Site if it has no debugging information.
func (c sourceCache) findSource(f capture.Frame) trace.Site {
	if _, isKnown := c[f]; !isKnown && !strings.Contains(path.Base(f.Module), ".so") {
		c[f] = readSource(f)
	}
	return c[f]
}

func readSource(f capture.Frame) trace.Site {
	module, err := elf.Open(f.Module)
	if err != nil {
		return trace.Site{}
	}
	defer module.Close()
	data, err := module.DWARF()
	if err != nil {
		return trace.Site{}
	}
	unit, err := data.Reader().SeekPC(f.Address)
	if err != nil {
		return trace.Site{}
	}
	var entry dwarf.LineEntry
	lines, err := data.LineReader(unit)
	if err != nil || lines == nil || lines.SeekPC(f.Address, &entry) != nil || entry.File == nil {
		return trace.Site{}
	}
	return trace.Site{Function: cmp.Or(f.Symbol, path.Base(f.Module)), File: path.Base(entry.File.Name), Line: entry.Line}
}

// describeStructures names what each operation changes in a file of a known format. A library may write the header
// last, so the format is that at the end of the execution.
func describeStructures(operations []operation) {
	formats := map[*file]*fileformat.Format{}
	for index := range operations {
		o := &operations[index]
		if o.Event.Op != trace.Write && o.Event.Op != trace.Truncate {
			continue
		}
		if _, isKnown := formats[o.file]; !isKnown {
			formats[o.file] = fileformat.DetectFormat(o.file.header)
		}
		if format := formats[o.file]; format != nil && o.Event.Op == trace.Truncate {
			o.site.Structure = format.Name + " end of file"
		} else if format != nil {
			o.site.Structure = format.DescribeWrite(o.Event.Offset, o.Event.Data)
		}
	}
}
