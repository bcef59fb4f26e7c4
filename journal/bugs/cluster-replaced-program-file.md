# A replaced `crashcut` file and one dead coordinator prevented uploads of builds

Found by the second independent test of the cluster at 0f8e7ff. The nodes still advertised the former file as a base, and their search for it ended
with `ErrUnavailable`. The client now sends the whole build after that error too, which costs one futile upload during a real outage.

Test: `TestBuildIsUploadedAfterItsBaseWasReplacedWhileANodeIsDown`.
