//! The wallet, the operator's tools and the demo.

fn main() -> std::process::ExitCode {
    larkspur::run()
}
