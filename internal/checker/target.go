package checker

import (
	"lakemoor.example/crashcut/internal/class/fileview"
	"lakemoor.example/crashcut/internal/job/protocol"
	"lakemoor.example/crashcut/internal/model/image"
	"lakemoor.example/crashcut/internal/model/persistence"
)

// FilesName is the directory, beside the disks of a target's servers, that receives the recovered files.
const FilesName = "files"

// ReplayOnTarget returns the target's verdict for request. If it passes, the checker decides, and files is what it sees.
func ReplayOnTarget(
	client *protocol.Client, g *persistence.Graph, sectors *fileview.SectorTable, request protocol.ReplayRequest,
) (verdict protocol.ReplayResult, files *image.Image, err error) {
	if verdict, err = client.Replay(request); err != nil || !hasPassed(verdict) || request.Restart != nil || !g.Trace.HasCheckerProgram() {
		return verdict, nil, err
	}
	recovered, readVerdict, err := ReadFiles(client, sectors, request.Set)
	if err != nil || !hasPassed(readVerdict) {
		return readVerdict, nil, err
	}
	files, err = image.NewFromFiles(recovered, int64(g.Trace.Servers[0].SectorSize))
	if err != nil {
		return verdict, nil, &protocol.TargetError{Message: err.Error()}
	}
	return verdict, files, nil
}

func hasPassed(verdict protocol.ReplayResult) bool {
	return len(verdict.Failures)+len(verdict.Limits) == 0
}

// ReadFiles returns the files that the target recovers from pair, or else the verdict that prevents it.
func ReadFiles(
	client *protocol.Client, sectors *fileview.SectorTable, pair persistence.Set,
) ([]image.File, protocol.ReplayResult, error) {
	recovered, err := client.ReadFiles(pair)
	if err != nil || !hasPassed(recovered.Verdict) {
		return nil, recovered.Verdict, err
	}
	if err := sectors.ExpandFiles(recovered.Files, recovered.SectorNumbers); err != nil {
		return nil, recovered.Verdict, &protocol.TargetError{Message: err.Error()}
	}
	return recovered.Files, recovered.Verdict, nil
}
