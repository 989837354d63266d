//! Nonces that were made before they were ordered.

use std::collections::BTreeSet;

use chain::testing::device;
use signer::{Purpose, Signer, SpareNonce};

fn spares(signer: &Signer, count: u8) -> Vec<SpareNonce> {
    (0..count).map(|it| signer.make_nonces(&[device(0).key()], 1).into_spare([it; 32]).unwrap()).collect()
}

#[test]
fn a_spare_nonce_serves_one_order_and_saves_it_an_operation() {
    let signer = Signer::from(vec![device(0)]);
    let (mut spares, mut shown) = (spares(&signer, 5), BTreeSet::new());

    for (fresh, left) in [(100, 0), (101, 1), (102, 3)] {
        let mut order = signer.make_nonces(&[device(0).key()], 3);
        order.take_from(&mut spares);
        assert_eq!(order.left(), left);
        shown.extend(order.run([fresh; 32]).into_iter().flat_map(|(_, public)| public.0).map(|it| it.0));
    }
    assert_eq!((shown.len(), signer.operations()[&Purpose::Nonce]), (9, 9));
}

#[test]
fn it_never_serves_another_key() {
    let signer = Signer::from(vec![device(0), device(1)]);
    let mut spares = spares(&signer, 5);
    let mut order = signer.make_nonces(&[device(0).key(), device(1).key()], 2);
    order.take_from(&mut spares);
    assert_eq!((order.left(), spares.len()), (2, 3));
}

#[test]
fn voiding_reaches_the_stock_and_the_orders_under_way_but_no_later_order() {
    let signer = Signer::from(vec![device(0)]);
    let order = || signer.make_nonces(&[device(0).key()], 2);
    let (mut spares, mut earlier) = (spares(&signer, 5), order());
    earlier.take_from(&mut spares);

    signer.void_nonces();

    let mut later = order();
    later.take_from(&mut spares);
    assert_eq!((later.left(), spares.len()), (2, 0));
    assert_eq!([earlier.run([100; 32]), later.run([101; 32])].map(|made| made[0].0.count()), [0, 2]);
}
