#include "go_asm.h"
#include "textflag.h"

#define SYS_MMAP 9
#define SYS_SCHED_YIELD 24
#define PROT_READ_WRITE 3
#define FLAGS_RESERVED 0x4032 // MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS | MAP_NORESERVE
#define FLAGS_FRAME 0x8011 // MAP_SHARED | MAP_FIXED | MAP_POPULATE
#define SIGINFO_ADDRESS 16

TEXT ·getFaultHandler(SB), NOSPLIT, $0-8
	LEAQ ·handleFault(SB), AX
	MOVQ AX, ret+0(FP)
	RET

// MAP_BLOCK maps the block with the index in DI. It ends the process with SIGILL if that fails.
#define MAP_BLOCK(protection, flags) \
	IMULQ   $const_blockSize, DI       \
	ADDQ    pagerState_arena(BX), DI   \
	MOVQ    $const_blockSize, SI       \
	MOVQ    $protection, DX            \
	MOVQ    $flags, R10                \
	MOVQ    $SYS_MMAP, AX              \
	SYSCALL                            \
	CMPQ    AX, DI                     \
	JEQ     2(PC)                      \
	UD2

// DI, SI and DX hold the signal, its siginfo_t and the context. The return from a signal restores all registers.
TEXT ·handleFault(SB), NOSPLIT|NOFRAME|TOPFRAME, $0-0
	LEAQ ·pager(SB), BX
	MOVQ SIGINFO_ADDRESS(SI), R12
	SUBQ pagerState_arena(BX), R12
	CMPQ R12, (pagerState_arena+8)(BX)
	JCS  lock
	MOVQ pagerState_runtimeHandler(BX), AX
	JMP  AX

wait:
	MOVQ $SYS_SCHED_YIELD, AX
	SYSCALL

lock:
	MOVQ  $1, AX
	XCHGQ AX, pagerState_isLocked(BX)
	TESTQ AX, AX
	JNZ   wait

	// R12 is the index of the block, and R13 its entry. Another thread may have mapped it meanwhile.
	SHRQ  $const_blockShift, R12
	IMUL3Q $pageTableEntry__size, R12, R13
	ADDQ  pagerState_pageTable(BX), R13
	CMPQ  pageTableEntry_isResident(R13), $0
	JNE   unlock

	// R15 is the frame, and DI the block that it has held.
	MOVQ  pagerState_nextFrame(BX), R15
	INCQ  pagerState_nextFrame(BX)
	ANDQ  $(const_frameCount-1), R15
	LEAQ  1(R12), DI
	XCHGQ DI, pagerState_owners(BX)(R15*8)
	DECQ  DI
	JMI   generate
	IMUL3Q $pageTableEntry__size, DI, AX
	ADDQ  pagerState_pageTable(BX), AX
	MOVQ  $0, pageTableEntry_isResident(AX)
	MOVQ  $-1, R8
	MOVQ  $0, R9
	MAP_BLOCK(0, FLAGS_RESERVED)

generate:
	// This is Fill, which needs a goroutine's stack.
	IMUL3Q $const_blockSize, R15, R9
	MOVQ  pagerState_frames(BX), DI
	ADDQ  R9, DI
	LEAQ  const_blockSize(DI), R8
	MOVQ  $const_multiplier0, R10
	MOVQ  $const_multiplier1, R11
	MOVQ  $const_multiplier2, DX
	MOVQ  pageTableEntry_counter(R13), SI
	IMULQ R10, SI

word:
	MOVQ  SI, AX
	SHRQ  $30, AX
	XORQ  SI, AX
	IMULQ R11, AX
	MOVQ  AX, CX
	SHRQ  $27, CX
	XORQ  CX, AX
	IMULQ DX, AX
	MOVQ  AX, CX
	SHRQ  $31, CX
	XORQ  CX, AX
	MOVQ  AX, (DI)
	ADDQ  R10, SI
	ADDQ  $const_WordSize, DI
	CMPQ  DI, R8
	JCS   word

	MOVQ R12, DI
	MOVQ pagerState_frameDescriptor(BX), R8
	MAP_BLOCK(PROT_READ_WRITE, FLAGS_FRAME)
	MOVQ $1, pageTableEntry_isResident(R13)

unlock:
	MOVQ $0, pagerState_isLocked(BX)
	RET
