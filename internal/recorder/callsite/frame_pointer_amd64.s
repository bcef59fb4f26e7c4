#include "textflag.h"

// func getFramePointer() unsafe.Pointer
TEXT ·getFramePointer(SB), NOSPLIT|NOFRAME, $0-8
	MOVQ BP, ret+0(FP)
	RET
