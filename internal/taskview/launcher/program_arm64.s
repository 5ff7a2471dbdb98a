#include "go_asm.h"
#include "textflag.h"

// The numbers of the system calls.
#define SYS_read 63
#define SYS_capset 91
#define SYS_exit_group 94
#define SYS_unshare 97
#define SYS_prctl 167
#define SYS_getuid 174
#define SYS_getgid 176
#define SYS_socket 198
#define SYS_connect 203
#define SYS_getsockopt 209
#define SYS_sendmsg 211
#define SYS_execve 221

#define ADDRESS(offset) $(const_dataAddress+offset)
#define INVOKE(number, first, second, third) MOVD first, R0; MOVD second, R1; MOVD third, R2; MOVD $number, R8; SVC
#define EXPECT(result, label) CMP result, R0; BNE label

// runLauncher is a translation of the one in program_amd64.s. R19 has the address of the data, and R20 the socket.
TEXT ·runLauncher(SB), NOSPLIT|NOFRAME, $0-0
	MOVD $const_dataAddress, R19

	// Steps 1 and 2
	MOVD $0, R3
	MOVD $0, R4
	INVOKE(SYS_prctl, $const_setNoNewPrivileges, $1, $0)
	EXPECT($0, exit)
	INVOKE(SYS_capset, ADDRESS(data_capabilityHeader), ADDRESS(data_raisedCapabilities), $0)
	EXPECT($0, drop)

	// Step 3
	INVOKE(SYS_socket, $const_socketFamily, $const_socketType, $0)
	MOVD R0, R20
	INVOKE(SYS_connect, R20, ADDRESS(data_address), $const_addressLength)
	EXPECT($0, drop)
	MOVD ADDRESS(data_listener), R3
	MOVD ADDRESS(data_listenerLength), R4
	INVOKE(SYS_getsockopt, R20, $const_socketLevel, $const_peerCredentialsOption)
	EXPECT($0, drop)
	MOVD data_listener(R19), R0
	MOVD data_expectedListener(R19), R1
	EXPECT(R1, drop)

	// Steps 4 and 5
	INVOKE(SYS_read, R20, ADDRESS(data_buffer), $1)
	EXPECT($1, drop)
	INVOKE(SYS_unshare, $const_mountNamespaceFlag, $0, $0)
	EXPECT($0, drop)

	// Steps 6 and 7
	INVOKE(SYS_getuid, $0, $0, $0)
	MOVW R0, data_proofUserID(R19)
	INVOKE(SYS_getgid, $0, $0, $0)
	MOVW R0, data_proofGroupID(R19)
	INVOKE(SYS_sendmsg, R20, ADDRESS(data_message), $const_sendFlags)
	EXPECT($1, drop)
	INVOKE(SYS_read, R20, ADDRESS(data_buffer), $1)

drop:
	// Steps 8 and 9
	INVOKE(SYS_capset, ADDRESS(data_capabilityHeader), ADDRESS(data_noCapabilities), $0)
	EXPECT($0, exit)
	MOVD 0(RSP), R0
	ADD  $16, RSP, R20
	ADD  R0<<3, R20, R21
	INVOKE(SYS_execve, (R20), R20, R21)

exit:
	INVOKE(SYS_exit_group, $const_failureExitCode, $0, $0)
	B exit

DATA ·codeAddress(SB)/8, $·runLauncher(SB)
GLOBL ·codeAddress(SB), NOPTR, $8
