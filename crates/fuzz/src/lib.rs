//! Targets for fuzzing: each hands arbitrary bytes to a decoder, which must give valid values or an error.
//!
//! `scripts/fuzz` runs them under libFuzzer, guided by coverage. The tests here run them briefly on random
//! changes to their seeds, and on every input that once found a bug. Checksums are put right or left out
//! first, since they would otherwise turn nearly every input away at the door.

mod block;
mod manifest;
mod parquet_file;
mod rows;
mod wire;

pub struct Target {
    pub name: &'static str,
    /// Valid inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Returns whether the input was decoded. It panics on a bug.
    pub run: fn(&[u8]) -> bool,
}

pub const TARGETS: [Target; 4] = [
    Target { name: "parquet", seeds: parquet_file::seeds, run: parquet_file::run },
    Target { name: "avro", seeds: manifest::seeds, run: manifest::run },
    Target { name: "block", seeds: block::seeds, run: block::run },
    Target { name: "wire", seeds: wire::seeds, run: wire::run },
];

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::TARGETS;

    #[test]
    fn seeds_are_decoded_and_their_mutations_crash_nothing() {
        let random = &mut StdRng::seed_from_u64(1);
        for target in TARGETS {
            let seeds = (target.seeds)();
            assert!(seeds.iter().all(|seed| (target.run)(seed)), "a seed of {} is refused", target.name);
            for _ in 0..2000 {
                let mut input = seeds.choose(random).unwrap().clone();
                *input.choose_mut(random).unwrap() = random.random();
                (target.run)(&input);
            }
        }
    }

    /// Each file's name begins with that of its target.
    #[test]
    fn what_once_found_a_bug_no_longer_does() {
        for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/regressions")).unwrap() {
            let file = file.unwrap();
            let target =
                TARGETS.iter().find(|target| file.file_name().to_string_lossy().starts_with(target.name));
            (target.unwrap().run)(&std::fs::read(file.path()).unwrap());
        }
    }
}
