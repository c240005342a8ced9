//! The course of one run.

use std::sync::Arc;

use freshet_env::sim::World;
use tracing::info;

use crate::checks::{Verdict, budgets, convergence, delivery, freshness, preference};
use crate::cluster::Cluster;
use crate::fault::DELAY_MAX;
use crate::nemesis::Nemesis;
use crate::scene::Scene;
use crate::{Outcome, Plan};

pub async fn tell(world: World, plan: Plan) -> Verdict<Outcome> {
    let scene = Arc::new(Scene::new(world, plan));
    let (mut cluster, mut nemesis) = (Cluster::new(&scene), Nemesis::default());

    info!("the fault phase begins");
    while cluster.is_fault_phase() {
        cluster.tick().await?;
        nemesis.act(&mut cluster);
    }

    info!("all is healed");
    nemesis.heal(&mut cluster);
    let healed_at = scene.now();
    while scene.now() < healed_at + DELAY_MAX {
        cluster.tick().await?;
    }
    convergence::check_operator_finishes(&mut cluster).await?;
    convergence::check_all_catch_up(&mut cluster).await?;

    info!("all have caught up");
    cluster.tick().await?;
    let since = *scene.healthy_since.get_or_init(|| scene.now());
    while scene.now() < freshness::recovered_at(&scene, since) + scene.plan.calm {
        cluster.tick().await?;
    }

    info!("the clients leave");
    scene.closing.get_or_init(|| ());
    cluster.demand(|_, node| delivery::has_served_its_clients(node)).await?;
    convergence::check_all_equal(&mut cluster).await?;
    cluster.demand(budgets::has_tidied_up).await?;
    preference::check_all_return(&mut cluster).await?;

    let coverage = scene.coverage.lock().clone();
    Ok(Outcome { coverage, digest: scene.digest() })
}
