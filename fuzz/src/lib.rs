//! What the fuzz targets share.

pub mod sample_table;

use std::path::PathBuf;

/// Adds `samples` to the corpus, which is the directory among libFuzzer's arguments.
pub fn write_corpus(samples: Vec<Vec<u8>>) {
    let mut paths = std::env::args_os().skip(1).map(PathBuf::from);
    let Some(directory) = paths.find(|path| path.is_dir()) else {
        return;
    };
    for (index, sample) in samples.iter().enumerate() {
        let path = directory.join(format!("sample-{index}"));
        std::fs::write(path, sample).expect("the corpus is writable");
    }
}

/// Leaves the panics of other crates' decoders to the reader, which catches them. A panic in this
/// project's code still aborts.
pub fn ignore_foreign_panics() {
    let abort = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if panic
            .location()
            .is_some_and(|it| it.file().contains("crates/stagedex"))
        {
            abort(panic);
        }
    }));
}
