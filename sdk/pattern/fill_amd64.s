#include "textflag.h"

TEXT ·mixProducts(SB), NOSPLIT, $0-48
	MOVQ         output+0(FP), DI
	MOVQ         vectorCount+8(FP), CX
	MOVQ         products+16(FP), SI
	MOVQ         step+24(FP), AX
	MOVQ         firstMultiplier+32(FP), BX
	MOVQ         secondMultiplier+40(FP), DX
	VMOVDQU64    (SI), Z0
	VPBROADCASTQ AX, Z1
	VPBROADCASTQ BX, Z2
	VPBROADCASTQ DX, Z3

loop:
	VPSRLQ    $30, Z0, Z4
	VPXORQ    Z0, Z4, Z4
	VPMULLQ   Z2, Z4, Z4
	VPSRLQ    $27, Z4, Z5
	VPXORQ    Z5, Z4, Z4
	VPMULLQ   Z3, Z4, Z4
	VPSRLQ    $31, Z4, Z5
	VPXORQ    Z5, Z4, Z4
	VMOVDQU64 Z4, (DI)
	VPADDQ    Z1, Z0, Z0
	ADDQ      $64, DI
	DECQ      CX
	JNZ       loop
	VZEROUPPER
	RET
