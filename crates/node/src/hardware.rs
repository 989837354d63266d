//! The clock by which a signer times its keys. A test can make them as slow as a hardware module.

use std::sync::Arc;
use std::time::{Duration, Instant};

use chain::Genesis;
use signer::Hardware;

use crate::Config;

#[cfg_attr(not(feature = "faults"), expect(unused_variables))]
pub(crate) fn of(config: &Config, genesis: &Genesis) -> Arc<dyn Hardware> {
    #[cfg(feature = "faults")]
    if let Some(millis) = config.faults.device_operation_ms {
        return Arc::new(slow::Module::new(Duration::from_millis(millis.into()) / genesis.speed.max(1)));
    }
    Arc::new(Software(Instant::now()))
}

/// Keys in this process's memory, which any number of threads use at once.
struct Software(Instant);

impl Hardware for Software {
    fn begin(&self) -> Duration {
        self.0.elapsed()
    }

    fn end(&self, began: Duration) -> Duration {
        self.0.elapsed().saturating_sub(began)
    }
}

#[cfg(feature = "faults")]
mod slow {
    use std::sync::{Mutex, PoisonError};
    use std::time::{Duration, Instant};

    use signer::Hardware;

    /// Does one operation at a time, in the order of asking.
    pub(super) struct Module {
        started: Instant,
        operation: Duration,
        free_at: Mutex<Duration>,
    }

    impl Module {
        pub(super) fn new(operation: Duration) -> Self {
            Self { started: Instant::now(), operation, free_at: Mutex::default() }
        }

        fn sleep_until(&self, moment: Duration) {
            std::thread::sleep(moment.saturating_sub(self.started.elapsed()));
        }
    }

    impl Hardware for Module {
        fn begin(&self) -> Duration {
            let mut free_at = self.free_at.lock().unwrap_or_else(PoisonError::into_inner);
            let begins = self.started.elapsed().max(*free_at);
            *free_at = begins + self.operation;
            drop(free_at);
            self.sleep_until(begins);
            begins
        }

        fn end(&self, began: Duration) -> Duration {
            self.sleep_until(began + self.operation);
            self.started.elapsed().saturating_sub(began)
        }
    }

    #[test]
    fn the_operations_of_several_threads_never_overlap() {
        let module = Module::new(Duration::from_millis(2));
        let operate = || {
            let began = module.begin();
            assert!(module.end(began) >= module.operation);
            began
        };
        let mut begun =
            std::thread::scope(|it| [(); 8].map(|()| it.spawn(operate)).map(|it| it.join().unwrap()));
        begun.sort();
        assert!(begun.is_sorted_by(|a, b| *a + module.operation <= *b));
    }
}
