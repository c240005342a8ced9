//! Follows the stack pointer through one x86-64 function, modulo 16.
//!
//! The System V ABI fixes it in two places: it is 8 on entry, and 0 at each call. From those it is
//! carried along every jump, in both directions, which also reaches landing pads and the arms of
//! jump tables. Slots that are addressed through another register than `rsp` are not seen.

use std::collections::VecDeque;

use iced_x86::{Decoder, DecoderOptions, EncodingKind, FlowControl, Instruction, Mnemonic, Register};

const ALIGNMENT: i64 = 16;
const RETURN_ADDRESS_BYTES: i64 = 8;

/// Lists the instructions of a function that need an aligned stack slot, and do not have one.
pub fn misaligned_accesses(code: &[u8], address: u64) -> Vec<u64> {
    let instructions = Vec::from_iter(Decoder::with_ip(64, code, address, DecoderOptions::NONE));
    let faults = instructions.iter().zip(stack_pointers(&instructions)).filter(|(instruction, pointer)| {
        let is_off = |pointer: i64| (pointer + instruction.memory_displacement64() as i64) % ALIGNMENT != 0;
        needs_aligned_slot(instruction) && pointer.is_some_and(is_off)
    });
    faults.map(|(instruction, _)| instruction.ip()).collect()
}

/// Every SSE instruction with an operand of 16 bytes needs it aligned, but for the few moves that say otherwise.
fn needs_aligned_slot(instruction: &Instruction) -> bool {
    use Mnemonic::{Lddqu, Movdqu, Movupd, Movups};
    instruction.encoding() == EncodingKind::Legacy
        && (instruction.memory_base(), instruction.memory_index()) == (Register::RSP, Register::None)
        && instruction.memory_size().size() == ALIGNMENT as usize
        && !matches!(instruction.mnemonic(), Lddqu | Movdqu | Movupd | Movups)
}

/// The stack pointer before each instruction, where it can be told.
fn stack_pointers(instructions: &[Instruction]) -> Vec<Option<i64>> {
    let mut neighbours = vec![Vec::new(); instructions.len()];
    for (index, instruction) in instructions.iter().enumerate() {
        let Some(change) = stack_change(instruction) else { continue };
        for address in successors(instruction).into_iter().flatten() {
            if let Ok(next) = instructions.binary_search_by_key(&address, Instruction::ip) {
                neighbours[index].push((next, change));
                neighbours[next].push((index, -change));
            }
        }
    }

    let calls = || (0..instructions.len()).filter(|&index| instructions[index].mnemonic() == Mnemonic::Call);
    let certain = VecDeque::from_iter([(0, RETURN_ADDRESS_BYTES)].into_iter().chain(calls().map(|call| (call, 0))));
    // Unrelated code follows a call that never returns, so this counts only where nothing else does.
    let after_calls = VecDeque::from_iter(calls().map(|call| (call + 1, 0)));
    let mut pointers = vec![None; instructions.len()];
    for mut queue in [certain, after_calls] {
        while let Some((index, pointer)) = queue.pop_front() {
            if let Some(unknown @ None) = pointers.get_mut(index) {
                *unknown = Some(pointer);
                queue.extend(neighbours[index].iter().map(|&(next, change)| (next, pointer + change)));
            }
        }
    }
    pointers
}

/// The addresses that are sure to be able to come next.
fn successors(instruction: &Instruction) -> [Option<u64>; 2] {
    let (next, target) = (Some(instruction.next_ip()), Some(instruction.near_branch_target()));
    match instruction.flow_control() {
        FlowControl::Next => [next, None],
        FlowControl::ConditionalBranch => [next, target],
        FlowControl::UnconditionalBranch => [None, target],
        _ => [None, None],
    }
}

/// What an instruction adds to the stack pointer. `None` if that is no constant.
fn stack_change(instruction: &Instruction) -> Option<i64> {
    if instruction.op0_register() != Register::RSP {
        return Some(instruction.stack_pointer_increment().into())
            .filter(|_| instruction.mnemonic() != Mnemonic::Leave);
    }
    match instruction.mnemonic() {
        Mnemonic::Add => Some(instruction.try_immediate(1).ok()? as i64),
        Mnemonic::Sub => Some(-(instruction.try_immediate(1).ok()? as i64)),
        Mnemonic::Cmp => Some(0),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PUSH_RBX: &[u8] = &[0x53];
    const RESERVE_32: &[u8] = &[0x48, 0x83, 0xec, 0x20];
    const CALL_RAX: &[u8] = &[0xff, 0xd0];
    const JUMP_TO_RAX: &[u8] = &[0xff, 0xe0];

    fn movaps_at(offset: i8) -> [u8; 5] {
        [0x0f, 0x29, 0x44, 0x24, offset as u8]
    }

    fn faults(code: &[&[u8]]) -> Vec<u64> {
        misaligned_accesses(&code.concat(), 0)
    }

    #[test]
    fn an_aligned_move_needs_an_aligned_slot() {
        let movups_at_8 = [0x0f, 0x11, 0x44, 0x24, 8];
        assert_eq!(faults(&[PUSH_RBX, RESERVE_32, &movaps_at(8), &movaps_at(16), &movups_at_8, CALL_RAX]), [5]);
    }

    #[test]
    fn a_function_with_no_frame_is_off_by_its_return_address() {
        assert_eq!(faults(&[&movaps_at(-24), &movaps_at(-32)]), [5]);
    }

    #[test]
    fn an_arm_of_a_jump_table_is_judged_by_its_next_call() {
        assert_eq!(faults(&[PUSH_RBX, JUMP_TO_RAX, &movaps_at(8), PUSH_RBX, &movaps_at(8), PUSH_RBX, CALL_RAX]), [3]);
    }
}
